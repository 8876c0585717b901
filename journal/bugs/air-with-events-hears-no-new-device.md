# An air that played events never heard a new device

**Found by** a model that reviewed `apply`.

**Showed.** `punctual air PLANT SCENARIO` kept its first layout and channels, so a device that was added never joined.

**Cause.** The events were given only to the first radio model, so such an air never built another.

**Fix.** Every model gets them. Nodes keep their places in a new model, so each event still names the same devices.

**Cost.** None. An event does not reach a device that was added after the air's start, unless it is interference.

**Test.** `test_an_air_that_plays_events_hears_a_new_device`, in which an obstructed sensor also stays unheard.
