# Modbus and MQTT: nothing stays good after its source is gone

Both protocols keep a last value by nature, and neither knows of leases. Only the kept options were built; the others were
rejected on paper.

## Modbus

- **A table that readings update** is how libmodbus is meant to be used. But a value goes stale when nothing happens, so
  the table needs a timer, and after a pause of the process it would answer before the timer ran.
- **Registers worked out for each request** (kept), on the controller's own thread and after its overdue marks. It costs
  a hop between threads: about 0.12 ms a request, and 10 ms for all 2,580 flows.

Quality 0 is not `good`, because a client's memory starts at 0. A stale value stays in its registers. NaN would protect a
client that ignores the quality, but it would also go into that client's PID.

**A write is answered when it is sent.** Answering on the receipt would say more. But a client that waits for each reply
would be held for D + 1 s by one dead valve, and the watchdogs of its other valves fire after 810 ms.

**A thread for each client,** so that half a request holds up nobody else. libmodbus writes the replies, and at first read the
requests too. But it takes a request's length from its function code and not from its header. An unknown function left its data to be
read as the next request, a short request ended the connection, and a write with bytes to spare was obeyed. Two `recv` calls replaced it.

### When a write was received

D first counted from when the server read a request. After a pause, writes that had waited in the sockets went out as new, in
whatever order their threads woke: of eight written 2 ms apart, the newest went first.

- **The kernel's stamp alone** (`SO_TIMESTAMP`) was the first plan. But TCP merges the segments that wait and keeps the newest
  stamp, so a write with a poll behind it looks as young as the poll. The stamp is also the time of day, which may be stepped.
- **When the socket was last seen empty** is always safe, but takes up to 10 ms of every deadline, and can't order two clients.
- **Both** (kept): the stamp for a request with nothing behind it on a socket that was being watched, and else the last look.
  Each connection's thread wakes 100 times a second for it, if writes are allowed. Reading 25,800 flows on one pinned core of a busy machine
  took 38 and 41 ms, against 31 and 37 ms at 904b622. Unpinned, both varied from run to run by a factor of four.

Ignoring clients that have hung up was rejected: a script may well close its half straight after writing. A limit of 200 ms on the wait
covers those that gave up, whatever D is.

### A valve's quality

It was judged as a reading's is, by the age of the last confirmed command. But in a crowded mesh receipts wait up to 560 ms.
My first test passed on the old program, since the default router keeps no receipts in a quiet plant. `--router etx` always does.

| the pilot's 9 valves, written every 250 ms, 5,391 polls | `stale` before | after |
|---|---|---|
| default router | 4 | 0 |
| `etx` | 3,240 | 0 |

Adding the receipt's 1 s to the allowed age would have been one line. Then a valve that nobody writes would read `good` for 1.3 s,
and its watchdog fires at 0.8 s. So lapsed writes make it stale at once, and only a missing receipt takes the full wait.

### Word order

A range alone does not stop the wrong order: 50.0 arrives as 2e-41, which is within 0 to 100 and shuts the valve. So subnormal numbers are refused too.

## MQTT

A will covers one topic, and there are 2,580 status topics.

- **A will alone** leaves every flow retained as `admitted`, for any subscriber that does not also read the bridge's topic.
- **Never retaining `admitted`** has no window at all. But a new subscriber then learns nothing of a healthy flow, and
  clearing an old mark sends everyone an empty message.
- **Retained status that expires** (kept) needs an MQTT 5 broker and costs half a message a second for each flow: 1,290 a
  second at Marrowind, beside 2,450 readings. It can be wrong for 4 s, so each message also says when it ends.

### A broker that stalls

The bound of 100,000 queued messages never came into play: the sockets took 4 s of readings, and the broker passed them all on
as `good`. A message's expiry does not help, as the broker counts it from when it reads the message.

- **Small socket buffers** bound only our end.
- **QoS 1 with a window** gives an answer for each message. But the library sends them again after a reconnection, and brokers
  queue them for absent subscribers: both are backlogs.
- **A probe** (kept): an UNSUBSCRIBE every 50 ms, and no readings while one is 250 ms overdue. 100 ms would halve the backlog, but
  would drop readings at every lost TCP segment, which takes 200 ms to be sent again.

## Details that the manual leaves out

- Modbus works out quality and age as it answers a request. A valve's registers also turn `stale` when no command has been confirmed for `watchdog_ms`.
- A Modbus server that starts takes each flow's last value from the gateways' memory. If two of them have restarted since, or are away, it looks the value up in history, which takes minutes for thousands of flows.
  Such a value is `stale` and has no age, so the default map holds NaN, if the gateway that heard it is away or has restarted since.
  A flow stays `none` if its units or values have changed, or if its value is needed from history and is over an hour overdue or may not be the last.
- Just before an admission, MQTT sends the status that it ends once more, with a `valid_until_ms` that has passed. The broker keeps that for up to 2 s.
- On a narrow link, a status may expire before its repeat comes. A reading's quality is as of the broker's answer to the probe.

Readings that still wait for a Python program when it ends are charged to the next controller.
