# A collapsed plan choked the delivery of the next

**Found** by the swarm, in seed 24, at several commits. Up to 17 flows of a crowded plant on three channels carried nothing a minute after the faults.

**Cause.** Two of four gateways had planned for all 66 devices during a partition. That plan was overloaded, over half of the devices kept reporting lost links, and the parts of the plan for all four gateways had reached only four devices in five after 70 s.

**Fix.** The gateways begin a new epoch if such a plan has reached under half of a region in 12 s, while over a third of the devices complain (`is_choked`). Flows were back 9 s later. Delivering the plan as an urgent one was tried first, and was slower still. The first version also took a slow first plan for choked, and restarted the cold start of a crowd twice.

**Cost.** The flows that the collapsed plan still carried stop for those 9 s. Plants of over 200 devices are left out, since their cold start is long.

**Test.** `swarm.seeds_from_21`, which fails without it, and `Links.AValveJoinsLastAmongThreeTimesAsManyNeighboursAsATableHolds` for that cold start.
