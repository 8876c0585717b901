# Revocations that a gateway cannot know of

Two cases are left in which a revoked client is served. In each, the gateway sees exactly what it would see if nobody had been revoked. So it must serve the client in both worlds or in neither, and no design keeps both promises.
Either could be closed by serving nobody. That is a choice, and these are the reasons against it.

## A gateway that is cut off

It gets the same inputs whether the others are dead, or alive and have stored a revocation.

| option | verdict |
|---|---|
| Give commanders the readers' lease of 2 s | Tried: it is one condition in `Revocations::tick`, and the revoked commander of `CutOffGateway.KnownIssueObeys*` was then refused. But so is every commander, whenever most gateways are dead or out of reach, and all valves fail safe. 0.3.0 promises the opposite |
| Let the valve refuse | It knows no clients. But a controller that takes the valve over fences the revoked one, if its command gets there |
| Let clients that reach both sides carry the names | Not built. It does nothing in a whole partition, and a stolen commander could revoke all others for good |

`credential --revoke` names each gateway that has not confirmed, and says that it may still obey. Switching that gateway off, or only restarting it, ends the connection, and it lets no new one in.

## Gateways that are all restored

Their folders are the same whether or not something was revoked after the backup. They do know that they are copies.

| option | verdict |
|---|---|
| Serve nobody until the state folder has spoken | Not built. It closes the hole if the state folder is current. But a plant that was only moved to new machines would stop, and one whose state folder was lost in the same fire could never be read again |
| Keep a record outside each gateway's folder | Not built. It helps only on the same machine and as the same user |
| Remind them with the next command from the state folder (kept) | Until then they serve the client |

The fault model allows one restored disk at a time, and the manual has the step that avoids the hole: copy `revoked.txt` and `renewed.keys` first.
