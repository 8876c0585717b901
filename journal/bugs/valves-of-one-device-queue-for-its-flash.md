# A takeover tripped the last valves of a device with a slow flash

**Found** by a tester, a model. With eight valves and syncs of 400 ms, the last obeyed the standby after 3.2 s.

**Cause.** Each write of the `.boot` file took one valve's new fence.

**Fix.** A write takes all the fences that wait, and a valve whose fence is stored does not wait for the next write.

**Cost.** None. A takeover takes two syncs at most.

**Test.** `FenceInTheBackground.OfAllValvesThatWaitGoInOneWrite`.
