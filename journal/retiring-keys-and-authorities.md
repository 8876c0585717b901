# Retired keys and authorities stay retired

## The problem

A tester, which was a model, showed fourteen bugs in the renewals of 0.3.0. In most, a command judged by the state folder's files, which may be a backup, while the truth was on the gateways.
And a gateway's own record was a file that the manual tells operators to copy over.

## Where a gateway keeps what must not go back

| option | fault |
|---|---|
| In its store | A disk may be thrown away, and must hold no key |
| In a file that operators must leave out of copies | One more rule that a plain `scp -r` breaks |
| In a file with the generation in its name (chosen) | Lost if the folder is deleted first. The peers then tell it again |

Keys had a version already. For authorities the record is one number, the oldest generation that is still trusted. It is enforced by taking the older root out of the credential,
and not by comparing numbers: whoever has a retired authority's key can sign a certificate with any generation.

## How gateways tell each other

A wire message would have needed a way from the protocol down to TLS that acts before the next message, since the answer to a poll lets waiting clients in.
So it is a control message of the TLS link, beside the one that shows a renewed certificate. 0.3.0 ignores it, the protocol did not change, and the quorum that protects revocations protects this too.
A gateway never retires its own issuer on a peer's word, so a stolen gateway can at most end a renewal's overlap early.

## Resuming, or beginning anew

The gateways' reports give every step but one. When they have all followed, the next command may be a repeat of one that was killed, or a wish for another renewal. So the state folder has a note until the success.
A backup's note must not count. Otherwise `--stolen` would "finish" a renewal of long ago, and leave the stolen authority in force. The note therefore names its folder's inode and time of birth.
Starting over costs another round of copies, which is the safe mistake.

A backup from before an unfinished renewal lacks the new key. Its own successor gets a generation above the gateways', so that the lost one's certificates count as old.

A killed renewal of keys may have left the next version with one gateway. If that was off during the next command, it could outrank that command's last step and bring the old key back.
This was found by reading. Each command now uses up one version before its own steps, which takes about 2 s.

## Links of the retired authority

Ending a distrusted link at once looked simplest. But under `run` all parts get their files together and notice up to a second apart, so every link would drop. The command waits instead.

## What is left

A whole plant that is restored on another machine has no witness of later renewals. `tests/live/test_random_renewals.py` plays the rest with kills, repeats, absent gateways and restores.

## Details that the manual leaves out

- Every caller checks that the gateway which answers is the one that it called.
- Gateways that are all restored are also released by `apply`, `provision` or `credential`. They get the last lists that were seen in force. Gateways inside a state folder take its word, and a drill does not wait.
- `renew --force` names the parts that it shuts out, and still needs a majority of the gateways. `renew` names any host that still needs its new file.
- A gateway that was off learns the retired keys and authorities from its peers. Given a credential of a retired authority, it keeps the one that it has, or refuses to start.
- From a restored state folder, `renew authority --stolen` starts over. A gateway that then calls its new file another plant's needs a restart.
- `renew plant-key` waits until `renew authority --stolen` has succeeded, because the authority's holder could read the new keys.
