# Receive windows, and RSSI as chips give it

## Problem

A host that keeps appointments could only call `listen` at the right moment. Live it is up to a millisecond late, which is a
third of an appointment. And the model was kinder than a chip in three ways: RSSI was the frame's own power to any precision, a
timed frame that came late was quietly sent late, and nothing measured a device's memory.

## What wins when two orders meet

These were chosen by reasoning, before any router used them, so no option has a figure. `radio/radio.hpp` has the rules.

| question | chosen | the other option |
|---|---|---|
| May a timed frame wait while a CSMA frame is under way? | No: a radio has one frame | It would save a live host about a millisecond of contention before each appointment. But frames would leave out of the order of their counters, and not every chip has the second buffer |
| A timed frame can't go at its time | It fails | Sent late, it spoils the next link's appointment too, and the host can't tell |
| An acknowledgement would delay a timed frame | It is not sent | One contender's frame would cost a relay its whole cycle. A missing acknowledgement costs one retry |
| CSMA meets a window | Its assessment waits | Ending the try frees the radio's one frame, but a host with a calendar can `cancel`, and one without needs no new case |
| A window on the listening channel | It still turns, and drops what it was receiving | That is 192 µs cheaper, but leaves the receiver locked onto another's frame, which is what windows are meant to prevent |
| A frame is cleared just before a window | It goes | A radio that looks ahead is a scheduler, and more than we can assume of a chip |

## RSSI

Noise lifts a frame at the sensitivity, -97 dBm, to -94. Taken as it comes, every failing link would seem to have 3 dB to spare,
so the mesh subtracts a noise 1 dB under its data sheet's sensitivity. That is within 1 dB of the truth at any strength.
Interference stays in, and so does a noise floor higher than the data sheet's.

Promised share over 40 s from the scenario's 60, on seeds 1 and 2, just before and at "Give the radio timed receive windows, and RSSI as chips measure it":

| | exact RSSI | whole dB with noise, corrected |
|---|---|---|
| `marrowind-1000` `alarm` | 0.997, 0.996 | 0.997, 0.996 |
| `marrowind-1000` `unit-alarm` | 0.999, 0.999 | 0.999, 0.999 |
| `works` 1 `alarm` | 0.767, 0.773 | 0.788, 0.746 |
| `works` 2 `quiet` | 0.878, 0.998 | 0.955, 0.995 |
| `hall` 2 `alarm` | 0.719, 0.708 | 0.822, 0.863 |
| `yard` 2 `alarm` | 0.897, 0.868 | 0.987, 0.932 |
| `rack` 1 `alarm` | 0.997, 0.997 | 0.997, 0.996 |

Near its peak Marrowind loses a little, on seed 1: 19,230 promised messages/s became 18,867 with 925 sensors in alarm, and 20,655 became 20,573 with all.

We expected such a loss everywhere, and the crowded sites gained. We did not trace why. Interference makes links there look a little
stronger, which may offset estimates that were too gloomy. The uncorrected RSSI was not measured.

## Memory

A usual device holds a quarter of its 128 KiB, so we expected the test to pass at once. A relay with full tables and sixteen valves
held 150 KiB. Dropping receipts too old to repeat, and not doubling a full queue, gave 139. Not doubling the table of routes past its limit gave 105.
A device with some dozens of valves still does not fit, and [only the worst are refused](bugs/device-has-too-many-flows.md).
