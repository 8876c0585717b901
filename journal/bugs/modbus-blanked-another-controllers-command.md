# Modbus left a valve's registers blank, and gave their age as 380 ms

- **Found by** `tools/check_promises.py` on the pilot, seed 6807.
- **Showed as** `modbus_wrong` in 2,240 of 73,627 looks: NaN for a valve that another controller was commanding.
- **Cause.** `ProcessImage::sample` gives another controller's last command with its own age, but `is_recent` went by this server's last write.
- **Fix.** `is_recent` asks `sample` for the age.
- **Test.** `ValvePosition.AnotherControllersCommandIsRecentForAsLongAsItsOwnAgeSays`.
