# Keys and the state folder

## The problem
A first `punctual run` must be secure with no setup, `watch` must work from another terminal with no arguments, and the
same plant must spread over machines without each of them holding every key.

## Choices
These were argued, not measured.

- **A folder for each part,** with all that it needs. The alternative was to give every machine the plant's files and one
  shared state. That puts the authority's key everywhere, and lets a gateway read positions. Now a gateway's command line is
  just its folder, and `run` starts it in the same way as systemd does.
- **State outside the plant's folder,** under `~/.local/state`. Plants are often read-only or under version control, where
  keys must not land. The folder's name has a hash of the plant's path, since two plants called `pilot` must not share a
  history. The price is that a moved plant starts afresh unless it is given `--state`.
- **Rights in the certificate,** not in a list on each gateway, so a new client needs no change on any gateway. Revoking does
  need a list.
- **No expiry.** Gateways' clocks may be stepped or wrong, and an expired certificate would stop a plant at a moment that
  nobody chose.
- **Boot counters by address.** They were first named after the device. A name whose letter case changes keeps its address,
  and would have begun again at 0 and repeated its nonces. Provisioning never writes one, so copying a folder out again
  does not put one back.
- **Ports are reserved** by a bound socket that never listens. Handing the gateway a listening socket would have kept
  accepting connections while it was dead; asking for a free port and closing it races with other runs.

## A wrong guess
Client names went through the check for a plant's names, on the belief that it made them safe in a path. A test showed that
`../escape` passed: only device names had that rule. It is now shared.

## Details that the manual leaves out

- A second `run` on a state folder that is in use is refused.
- `numbering.json` has each name's number, and `revoked.txt` the revoked clients. `devices/*.note` says whether a sensor is bursting, and may be deleted.
- For gateways that are off or were restored with the state folder, `run` and `provision` have a record of renewals under `~/.local/state/punctual/`. They refuse a backup whose authority is retired.
- `run` and `provision` read the gateways by wire, or from disks in the state folder.
- A copy without a `drill` file shares its numbers with the original. It refuses to renew keys or the authority if this account has used the original, until that is renamed or deleted.
- A drill makes no link with a gateway that is not one too, so `provision` puts the file in its gateways' and clients' folders.
