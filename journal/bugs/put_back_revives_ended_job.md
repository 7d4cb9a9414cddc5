# One expelled machine's put-back let another revive an ended job

A tester of the folder found it. It is the second case of [put_back_makes_two_histories](put_back_makes_two_histories.md), which has its cause, fix, test, cost and attack.
