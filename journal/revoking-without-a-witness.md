# Revocations that a gateway cannot know of

There are two cases in which a revoked client could be served. In each, the gateway sees exactly what it would see if nobody had been revoked. So it must serve the client in both worlds or in neither, and no design keeps both promises.
The first is left open, and the second is closed by serving nobody.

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
| Remind them with the next command from the state folder | The first design. Until then they served the client |
| Keep a record outside each gateway's folder | Not built. It helps only on the same machine and as the same user |
| Serve nobody until the state folder has spoken (kept) | A plant that was only moved to new machines waits too. One whose state folder was lost in the same fire needs the operator's word |

A gateway that finds itself a copy makes the file `revoked.unsure`. It removes it when an administrator has named the revoked clients, or a peer without that file has answered a poll. Deleting it is the operator's word.
It is not part of `folder.mark`, since a folder that stayed a copy would give its store a new id at every start. A gateway inside a state folder reads that folder's list, and a drill waits for nobody.

A state folder that has gone back too, with no record outside it, knows no better. Nor does a gateway that starts from its first folder.
