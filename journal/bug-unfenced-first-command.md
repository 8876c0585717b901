# The check from outside called a new holder's first command `unfenced` (open)

**Found by** a tester who repeated that check, a model: seed 64107 with two radios, 2 commands of 6,216. Nine other seeds kept every promise.

**Shows:** each was the new holder's first command, dated 45 or 134 µs before that controller's own line `charge gained`. So `check_valve` gave it to an earlier tenure. Both were confirmed, and issued after the command before them at the valve.
**Not traced:** why the command comes before `on_charge`. It looks like the checker's mistake, but that is not shown, and the checker is unchanged.
