# A large ulimit -s ended the agents

**How it showed.** Under `ulimit -v` and a large `ulimit -s`, ordinary puts ended primary and mirror alike. With both limits
equal, the launcher could not start.

**Cause.** Every thread got a stack of `ulimit -s`, out of the addresses that were meant for `malloc`. The next `malloc` that
failed was fatal.

**Fix.** The threads of the agent and of `ferry` have stacks of 1 MiB. The agent's first thread takes its stack's addresses at the
start. A `malloc` that fails is [no longer fatal](agent_without_memory_exits.md).

**Test.** `limits.AgentsOutlive.ALimitOnStacksAsLargeAsThatOnAddresses`.

**Cost.** None.

**Attack.** A reviewer who did not write it ran the reproducer, and tests of real jobs under the thread sanitizer, which
takes its own share of the small stacks. Nothing came of it.
