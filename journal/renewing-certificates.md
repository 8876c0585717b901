# Certificates that expire, and are renewed in place

## The problem

Certificates held until 9999, so that a wrong date could not stop a plant. A copy that nobody knew to be lost was good for ever, and the only
cure for a stolen gateway or state folder was a new plant.

## What expiry means

| option | fault |
|---|---|
| Check dates as TLS usually does | One machine whose clock says 2099, or one forgotten renewal, refuses every link after the next blink of the network |
| Only warn | Nothing ever ends |
| Check dates only while one's own certificate is valid | In a plant that never renews, nothing ends either |

The third was chosen. It shuts out whatever a renewal has left behind, and never a whole plant. Whoever can set a gateway's clock forward could set it back too, so an attacker gains nothing by it.

## Links that are up

TLS checks a certificate once. A retired authority must lose its links, and the command must know who has the new one before it retires the old.

| option | fault |
|---|---|
| Dial again when the file changes | Readings in flight are lost, and gateways take a closed link as a sign that a controller has stopped |
| Make the second link before closing the first | Two links with one order of messages, in every protocol above them |
| TLS 1.3's authentication after the handshake | Clients only |
| Show the new chain on the link, with a signature of the session's exported secret | About 60 lines below `Link`, and nothing above it changes |

Only the last was built. It covers the air's links too, and gives a gateway the dates of all its links for its warnings.

## Two authorities at once

Each authority signs its successor's key, so a part that has only the old file accepts a new certificate. Files can then be copied in any order, and
once. Trust in the former authority is a line in each credential, and a file that was cut short before that line would have looked like a retirement and ended links. So the issuer comes last.

The copies outside the state folder were named by a hash of `authority.pem`, which a renewal would have orphaned. The first renewal writes that name into `plant.id`.

Clients are not sent their credentials: a gateway would see a commander's private key. Signing requests would avoid that, and were left for later.
