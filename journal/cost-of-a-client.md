# What a gateway and its clients cost

## The questions for a quiet machine

Marrowind live needs about 20 idle cores, so these go to one machine of 32:

1. In the alarm, where does a gateway's processor time go, with two clients, with a control room, and with 64 readers?
2. What do an export, a `backup` and an `apply` each cost the share, and why?
3. After each change, what has it gained?
