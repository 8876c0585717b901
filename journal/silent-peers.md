# Silent addresses, and peers that do not read

Three assumptions about libraries were wrong. Each was reproduced on loopback: a listener with a full queue plays a machine that is off, and a
socket filter that drops everything plays a cut cable (`tests/net/tcp_test.cpp`, `tests/live/test_mqtt_return.py`).

## A silent first address

Asio's connect to a list has no limit for each address, and `Dialer` starts again after 3 s. No link opened in 20 s.

| option | result |
|---|---|
| Only rotate the list between attempts | not built: the first attempt still fails after 3 s, and `apply` takes one failed attempt for an unreachable gateway |
| Race all addresses | not built: a gateway that is reached twice keeps only the newer link, which may be the one that the caller drops |
| **0.5 s for each address but the last, and rotate after a failure** | a link after 0.52 s. Rotation also gets past an address that accepts and says nothing (3.1 s), or shows another certificate (0.2 s), and lets a slow address come last |

## The MQTT broker

libmosquitto's blocking connect waits for each address as long as TCP does. Neither a message nor a connection came in 60 s.

| option | result |
|---|---|
| Probe first, as reconnection did | not kept: after a good probe the library starts from the silent address again |
| Give it the address that answered | not built: it would check the certificate for that number, and send it as the server's name |
| Its non-blocking connect | not built: it never tries a second address |
| **Interrupt the call with a signal every 2 s** | `connect()` fails with EINTR, and the library goes on. It needs no probe. It rests on the library not retrying after EINTR, which the test would show |

A first address that accepts connections and then says nothing still hides a broker's second ([open](bugs/mqtt-mute-address-hides-broker.md)).

## A peer that does not read

`TCP_USER_TIMEOUT` also fires on a closed window. A live peer was dropped after 3.5 s, as "GW-1 closed the link: stream truncated", while the simulator
holds a paused node's data up to 32 MiB.

| option | result |
|---|---|
| Keep the limit, and model it in the simulator | not built: it depends on the kernels' buffer sizes, and a paused reader still loses its link |
| Watch the time of the last acknowledgement | not built: probes of a closed window back off to 2 minutes, and a power cut would be noticed as late |
| **Watch the count of segments that come in** | the peer's kernel sends keep-alives each second whatever its process does. The link outlasts 8 s of not reading and loses nothing. A cut cable ends it within 3.5 s: idle, with data waiting, or behind a closed window |

It costs one `getsockopt` for each link every 0.5 s.

## A forwarder that sends no keep-alives

Its link is still ended while its window stays closed: after 6.5 s on loopback, once TCP's probes of the window are more than 3 s apart.
That is a limit and no bug. Between probes such a forwarder sends nothing, just as a machine that is off, and no heartbeat of ours gets through a closed window.
The link is dialled again, as after any other loss, and the manual says what a forwarder must do. `Tcp.Limit*` shows it.

| option | result |
|---|---|
| Wait for a probe to go unanswered | not built: as above, a power cut behind a closed window would go unnoticed for up to 2 minutes |
| Cap the probes' back-off with `TCP_RTO_MAX_MS` | not built: it needs Linux 6.15, and so a second mechanism for older kernels |
