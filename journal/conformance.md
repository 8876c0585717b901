# Conformance

What the code assumes of the standards and libraries that it relies on, what each assumption was read against, and where
Punctual departs. None of this is a certification, and no real radio was used.

## IEEE 802.15.4

The standard itself was not at hand. The sources are ns-3's `lr-wpan-constants.h` and `lr-wpan-csmaca.h`, which cite its
2006 and 2011 editions by table, and the formula for `macAckWaitDuration` as several vendors' stacks quote it. A symbol is
16 µs.

| quantity | source | here |
|---|---|---|
| largest frame | 127 bytes | the same |
| turnaround | 12 symbols | 192 µs |
| backoff | 0 to 2^BE − 1 periods of 20 symbols | the same, 320 µs |
| backoff exponents | least: 0 to the greatest. Greatest: 3 to 8 | least 0 to 3, greatest 3 |
| backoffs | 0 to 5 | 1, and 0 for commands |
| wait for an acknowledgement | 54 symbols, until a 5-byte one has arrived | 864 µs, until one has begun, so that a longer one counts too |
| interframe space | a short one may follow a frame of up to 18 bytes | always 640 µs. The mesh's frames have at least 22 bytes |

Departures: a frame has [its own seal and nonce](../docs/formats.md#on-the-air) in place of the MAC's security
header, so other stacks can't check it. On a channel that stays busy, the busy threshold rises without limit until a frame
goes. Check that against the site's radio rules before a port to hardware.

## AES-CCM and AES-CMAC

| source | says | here |
|---|---|---|
| RFC 3610, section 2 | a tag has 4 to 16 bytes, and a nonce 15 − L bytes for L from 2 to 8 | 4 and 13 |
| RFC 3610, section 2.1 | a nonce is never used twice under one key | each holds its sender's address and a counter that survives restarts. The tests check every frame's. See the limit below |
| Nettle 3.8's manual | `ccm_set_nonce` with all three lengths, then `ccm_update`, then `ccm_digest` | so; a test checks a tag against one worked out with OpenSSL's AES |
| RFC 4493, section 2.4, in a summary | a shortened tag keeps its first bits | so; a test has the RFC's first example |
| the same | a tag should have at least 64 bits, against guessing | **not met**: 24 bits on acknowledgements. The end-to-end tag has 32 |
| Bouncy Castle 1.72's FF1 (NIST SP 800-38G, which was not itself opened) | the ciphertexts of five texts of 5 to 68 bytes, at radix 256 | the same, in a test. Nettle has no FF1, so its rounds are ours, over Nettle's AES |

A sender's counter comes round after 2^32 frames, where each start skips up to 65,536: 16 months at 100 frames a second. From then on
a nonce is new only by the receiver's epoch and its clock, which counts 4 ms steps and comes round in 99.4 days. So each frame has
about one chance in 2^31, for each earlier round of the counter, to repeat a nonce. Payloads are encrypted without that nonce, so a repeat shows only how two
hop tags differ, and gives away neither a payload nor the key.

Four more bytes would make a usual reading 27% longer. A guess can only be tried over the air, and one at an end-to-end tag
needs the hop key first: [Attacks](../docs/security.md#attacks-on-the-air) has the odds.

## SQLite

Read against the documentation of 3.40.1, in Debian's `sqlite3-doc`, and Linux's `fsync(2)`.

| page | says | here |
|---|---|---|
| `pragma.html` | with a write-ahead log, `FULL` syncs each commit and `NORMAL` does not. With a rollback journal, only `EXTRA` syncs the folder after a commit | `EXTRA`, which includes `FULL` |
| `wal.html` | a request for a write-ahead log may leave the old mode in place, with no error. The log does not work on a network file system | so `EXTRA`. The store needs a local disk |
| `lang_transaction.html` | after a full disk or an I/O error the transaction may or may not be open: ask `sqlite3_get_autocommit`, and roll back | so, and the write is reported as failed |
| `howtocorrupt.html` | a journal must stay with its database | they are set aside or erased together, the log first |
| `backup.html` | A backup in steps starts again when another connection writes | the [backup command](../docs/formats.md#the-store) copies within one read transaction |
| `fsync(2)` | a new name is durable only once its folder is synced | a gateway syncs the folder that holds its store's before it serves, and so does a new boot counter |

## Modbus TCP

Read against excerpts of the application protocol specification and of the TCP implementation guide, and libmodbus 3.1.6's
manual pages and headers. The tests check the server with raw requests and with `mbpoll`.

| says | here |
|---|---|
| a request reads 1 to 125 registers or writes 1 to 123, in at most 260 bytes | any other count gets exception 03 |
| units 255 and 0 both mean the server itself | both are answered, as unit 1 |
| a request whose length does not fit its function gets exception 03 | so. The length is the header's, so the next request is still found |
| a reply repeats the request's transaction number | so |
| exception 04 is a failure to perform the action, and 0A a gateway with no path | 04 for a value that can't be a command, 0A for a command that was not sent or an unknown unit |

## MQTT 5

Read against the specification's numbered statements, as quoted by others, and libmosquitto 2.0.11's headers.
The tests check the bridge with Debian's broker.

| source | says | here |
|---|---|---|
| MQTT-4.7.0-1 | a topic name has no wildcard | `+` and `#` are escaped in names, and refused in the prefix |
| MQTT-3.3.2-5 | a broker deletes a message whose expiry has passed | retained status expires after 4 s |
| MQTT-3.1.2-22 | a broker drops a client that is silent for 1.5 keep-alives | the will comes 7.5 s or more after a freeze |
| `mqtt_protocol.h` | reason 4 disconnects with the will | used for an orderly stop |
| `mosquitto.h` | a program with its own threads must call `mosquitto_threaded_set`. At QoS 0 the publish callback means only "given to the system" | so; the callback only bounds the queue, and the answer to an UNSUBSCRIBE shows how far the broker is |
