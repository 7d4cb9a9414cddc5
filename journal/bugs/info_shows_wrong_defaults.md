# ferry info showed defaults that were not in force

**How it showed.** It was a known issue. With a long lease, it showed 30 s for `FERRY_EXPEL` and 5 min for `FERRY_GIVE_UP`, though both had grown.

**Cause.** It printed the table's text.

**Fix.** It asks the parser of settings what each would be if it alone were not set. The library takes its longest wait from that parser too.

**Test.** [`stories.info_shows_defaults_in_force`](../../tests/stories/info_shows_defaults_in_force.sh).

**Cost.** None.

**Attack.** An independent test gave it four wrong settings. Each is refused as before, with nothing else printed.
