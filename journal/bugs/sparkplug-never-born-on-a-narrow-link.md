# A Sparkplug birth never got through a narrow link

- **Found by** a tester, a model.
- **Showed as** ten connections in 100 s and no birth, with 150 flows at 19.2 kbit/s.
- **Cause.** The ping waited behind the birth for longer than the keep-alive of 5 s.
- **Fix.** If a connection outlives its keep-alive and ends before its first probe is answered, the next has four times that keep-alive.
- **Cost.** On such a link, the broker takes that much longer to notice the bridge's death.
- **Test.** `test_sparkplug.Sparkplug.test_a_birth_gets_through_a_narrow_link`.
