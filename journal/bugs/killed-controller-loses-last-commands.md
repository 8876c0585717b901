# A killed controller's last commands had no row

**Found by** the check from outside, which excused the last 350 ms.

**Showed.** The valve had moved, and history lacked the command and its issuer.

**Cause.** Only the controller wrote the row, once it knew the outcome.

**Fix.** A gateway remembers each client's commands of the last few seconds. If the client falls silent or its link closes, it stores them as `carried` rows. A reader shows one only where the issuer left no row: `confirmed` if a receipt is stored, and otherwise `unknown`.

Storing such a row for every command would be simpler, and would outlive the gateway too. By estimate it would add a fifth or more to Marrowind's store.

**Cost.** A query for commands also fetches their receipts. Clients of 0.3.0 don't get these rows. A killed controller's last changes of status are still lost, and so are its commands if the gateway that carried them dies with it.

**Tests.** `History.HasTheLastCommandsOfAClientThatFallsSilent`, `HistoryTest.ACommandWhoseIssuerLeftNoRow*`, `test_each_command_of_a_killed_controller_*`.
