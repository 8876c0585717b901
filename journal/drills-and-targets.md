# A copy must not pass for the plant

## The problem

Eight finds had two causes. A drill or a twin has the plant's certificates, and a flag told them apart only where somebody had thought of it. And each command guessed its target anew, from options, the environment and whatever ran.

## Telling a drill from the plant

| option | verdict |
|---|---|
| A new authority for each drill | Not built. A copy that is made by hand has none until a command runs on it, its parts may be started directly, and a drill could never become the plant by losing its file. It would also rehearse other keys than the backup's |
| Compare the flag after the handshake | That was the old way, in one direction. The other end has a link by then, and may take it for the newest |
| **The flag is the handshake's ALPN name, and a listener refuses the first message unless it matches its own** | **Kept.** It holds for every kind of part, and for real clients of earlier releases, which offer no name. A drill's caller still checks the answer, since an earlier release's listener takes anybody |

This guards against mistakes only. Whoever has a drill has the plant's keys. A real client can't tell a drill that an earlier release runs.

## Twins

`answering_gateway` is the one question that `run` and `restore` ask. The parts of a killed run answer for a moment longer, so it asks twice, a second apart. Silence proves nothing about another machine, so `run` moves a gateway from one only with `--addresses`.

## The target

`LivePlantOptions` settles it. A command that needs keys goes by PLANT, `--state` and `PUNCTUAL_STATE`, in that order. Failing those it takes the one real plant that runs, and `PUNCTUAL_ACCESS` can only veto that. While a drill runs too, only commands that change nothing do so: the first version sent a rehearsal's commands to the real plant.

For revocations, treating every state folder under a complex's `--state` as an area was considered and dropped: a drill or a spare copy in there would become one. The client's own folder says where it was issued, and is checked against the areas that confirmed.
