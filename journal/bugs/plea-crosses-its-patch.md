# A plea crossed its patch, and cost a working relay its plan

**Found** by `RationInAQuietPlant`, in seed 72. Two valves were marked for 6 and 8 s, with no fault.

**Cause.** A relay had bridged the loss of a weak parent, and so put off its report. When it made that, the loss was old enough for a plea too. The gateways answered both, and the relay dropped the patched plan for a new survey.

**Fix.** A plea is not answered within 2 s of a patch for its device.

**Cost.** A device that the patch does not help is answered one plea later.

**Test.** `test_the_lesser_valve_is_not_marked`.
