# A retried query lacked rows and was called whole

**Found by** the storage tester, a model.

**Showed.** After a passing read error, each retry on the same connection lacked all 250 readings, with no warning.

**Cause.** The search remembered that the segment had no rows, though it had not been able to read it.

**Fix.** Each read says whether it was whole. The search remembers only whole reads. After a short one it takes the warning at once, since the damage may be mended before the reply, and it also reads what repair has added meanwhile.

**Cost.** None.

**Tests.** `History.ThatIsAskedAgainAfterAPassingReadErrorIsWhole`.
