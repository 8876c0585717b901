# K12a: a message is handed over late when its frames are held up on the air

Found by a story, and measured by a model that reviewed the code. With each frame held for 9 ms on each of eight hops, a reading with D = 80 ms was handed over at 145 ms.

**Cause.** A frame carries its sender's nearest guess of the receiver's clock. One stamp can't tell a delay from an error in that guess, so the first 12 ms of lateness were free at every hop.

**Not fixed yet.** `HeldFrames.OnEachOfEightHopsMakeNoReadingLate` shows it, and is expected to fail.
