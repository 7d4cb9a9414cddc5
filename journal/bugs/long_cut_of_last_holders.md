# Open: long cut of last holders

**How it showed.** Both holders of a fenced word are cut off from the rest of the job and from its log, for more than ten times FERRY_EXPEL
(five minutes by default). Nothing crashes. They are taken for crashed, and the word is lost. An outage of the whole network of that length
ends the job.

**Cause.** no packet tells such machines from ones that have lost power, and collectives would wait for those for ever. So Expulsions::judge
gives them up after kExpelsForLastCopies, and their launchers give up the log as late (OwnStore::silence_limit).

**Fix.** None yet. The script says what is known.

**Test.** [`open.long_cut_of_last_holders`](../../tests/open/long_cut_of_last_holders.sh), which is expected to fail.
