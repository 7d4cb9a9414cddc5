#!/bin/bash
# A machine sleeps through the abort of its job, and finds the other machine switched off. It exits.
exec "$(dirname "$0")/sleeper_finds_last_word.sh" abort
