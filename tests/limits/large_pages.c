/* Preloaded, it reports pages of 64 KiB. */
int getpagesize(void) { return 65536; }
