# Renewing the plant's keys

## The problem

Every gateway holds the plant key, from which each device's key derives. One stolen gateway could therefore command any valve until the plant was provisioned anew.

## How a device gets its key

| option | worth if the old key was stolen |
|---|---|
| Over the air, sealed with the old key | None against a thief who records the air |
| The same with an X25519 exchange | None against one who also sends, and a device must then write keys to its flash |
| In its `.device` file, as its flows come | Whole |

Only the third was built. It needed no change on the air. Gateways get theirs over TLS, from the command and from each other, so one that was off or restored needs no help.
The keys could not go into the lists, which clients read, nor into the store, since a disk may be thrown away.

The join key stays. Changing it would need every node to accept two, and a device that had missed the change could not even ask for the time.

## What two keys at once broke

- **Merged tags.** A gateway works out each message's tag and checks their sum, so it must know each one's key beforehand. Asking relays to stop merging would cost air for up to a minute, and a
  flag would change the air's format. So a sum that does not fit is tried with one message under its other key, then two, and so on. Each try is a guess that a forger gets for free, so a renewal has 65,536.
- **A part's pieces.** The hop key in a part is wrapped with the device's key. Pieces from before and after the switch would add up to a wrong hop key, so a device keeps them apart.
- **Repeaters** have no flow that would show their new key, and send a parcel every 5 s until a gateway has used it.
- **A mistaken file.** Gateways pass the newest keys on, so another plant's `renewed.keys` in one folder would have deafened them all. A checksum was the first design, and did not stop that. It is now a tag under the founding key.

## Cost

`key_renewal PLANT SCENARIO with|without`, simulated on the alarm scenario, one seed. Each step takes at least 4 s there.

| plant | takes | promised share, without | with | priority 0 | loops |
|---|---|---|---|---|---|
| pilot | 17 s | 0.9999 | 0.9998 | 1.0000 | 3 of 3 |
| marrowind-1000 | 20 s | 0.9982 | 0.9980 | 1.0000 | 16 of 16 |

No message was dropped for its tag. The difference comes with the new plan that brings the hop key. Live, a plant of four devices takes 14 to 15 s.

## What a change of the hop key costs

[A check](check-planned-mesh.md) found other devices silent for 80 s after a revocation, and replaced ones for up to 30 s. Changes to the delivery of plans had mended most of that by the time it was traced.
On the pilot's first 36 nodes with two radios and an alarm, each of 12 or 24 sensors in turn, with a seed each:

| event | longest silence of any other flow |
|---|---|
| A new hop key on command | none |
| A replacement | 0.1 s |
| A revocation | 4 s, which is two readings of a slow flow |
| GW-1 is off for 4 s | 7.5 s |
| The same, 0.6 s after a revocation | 20.5 s |
| The same, with whole plans held back for 15 s while a gateway may return | 7.1 s |

In the bad runs the next gateway planned anew at once, for the devices that it could reach, and changed the key. That dropped the plan for GW-1's return, and its cell had to be found again by contention.

A wrong guess: a device without the new key acknowledges pieces in its slots and throws them away, so they should contend instead. Over 24 runs in which a device was obstructed
through a change, its mean silence was 28.6 s either way. With the gateway's outage, the worst went from 20.5 to 19 s on one build and from 14 to 21.5 s on another. It was not kept.

A relay that is revoked and switched off at once leaves its weakest child silent for 24 s. Switched off without a revocation, it is 44 s, so the key is not the cause.
