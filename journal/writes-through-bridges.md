# One set of rules for the bridges' writes

## The problem

Modbus, Sparkplug and OPC UA each decided when a write may take a valve and when it is too old. Only Modbus knew a write's age.
Testers saw OPC UA writes obeyed at 1.8 s and Sparkplug writes at 4.5 D, a valve kept for good, and a valve tripped by somebody else's trend.

## What was chosen

- `bridge::WriteDispatcher` is the Modbus server's rules, taken out of `ProcessImage`, which also opens every sensor and so does not suit a caller's own connection.
- `bridge::WriteQueue` keeps one queue for each valve, for the two bridges whose callers don't await each write.
- Each OPC UA caller that may command has a `CallerWrites`: its own connection, on a thread that never needs Python's lock. The session is activated only once that has listened for long enough to take a valve.
  A script that connects and writes once therefore still works, though no write waits over 200 ms.
- A write is dated when its socket was last seen empty. That is safe through any pause of the process, and costs up to 10 ms of D.
- The OPC UA server has two loops. One thread has the sockets, the ciphers and the writes. The main thread has everything else, and Python changes between them every 0.5 ms.

With the operator's valve in manual, the other valve's oldest obeyed write went from 1.78 s to 0.02 s.

## What was passed over

None of these was built.

| option | why not |
|---|---|
| Yield within each long service | asyncua decodes and encodes a message in one call, and every new service would have to remember to yield |
| Limit the nodes in a request | stock clients that ignore `OperationLimits` would stop working |
| Refuse a caller's first writes, as Modbus does after its start | it would hit every caller, not only the first second of the server |
| The kernel's timestamps | asyncio and libmosquitto read the sockets themselves |

## What remains

A call into C that keeps Python's lock, such as a full search for garbage, still holds a write up. The write is then refused, and never sent late.
