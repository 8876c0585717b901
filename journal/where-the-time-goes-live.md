# Where the time goes, live

## The questions for a quiet machine

Marrowind in real processes needs about 20 idle cores, which a machine that also compiles does not have. One machine of 32 cores is enough to answer these:

1. In Marrowind's alarm, how late do hosts hear their radios, and how much of that is the machine's own delay in waking a process?
2. What do the devices' processes and the air spend their 10 cores on?
3. Why does a large plant that is started in parts admit almost nothing, and does it admit 99% within 60 s once that is fixed?
4. Does the alarm, and twice its load, then come as close to the simulator as it should?
