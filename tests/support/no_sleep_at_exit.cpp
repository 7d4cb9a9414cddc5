// ThreadSanitizer holds up for a second the exit of a process that still has a thread. The agent and the launcher
// always have one, for standard error, and others wait for their end.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" [[gnu::visibility("default")]] const char* __tsan_default_options() { return "atexit_sleep_ms=0"; }
