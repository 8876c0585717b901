# A flow stays shed after the faults of one swarm seed

**Closed.** This was a fault of the mesh that [has been deleted](../deleting-the-old-mesh.md). The rest of this page is from before that.

**Open, and not traced.** At 5ca0a51, `punctual swarm --seed 16` fails with `stuck`: `actuator-18.up-26` worked before the faults, and is shed and carries nothing after them.

That commit wrote one more note after each trim, which moves the run's timing. The seed passes without that write, and so passes again now that most trims do without it.
That is no fix, and no test shows the fault at present.
