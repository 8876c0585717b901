# A new hop key shut out the devices that had just joined

**Found** by the swarm, in seed 3100005. Three devices were cut off twice, and the repairs took over a minute.

**Cause.** A whole plan on its way is made again if a device has joined since, but not if it brought a new hop key. It then started without the newcomers.

**Fix.** It is made again for a device that it lacks. Other changes still do not hold a key up.

**Cost.** A revoked device keeps the hop key for one more delivery after each newcomer. Gateways refuse its messages meanwhile.

**Test.** `PlansAfterFaults.KeepADeviceThatJoinsWhileANewHopKeyIsOnItsWay`.
