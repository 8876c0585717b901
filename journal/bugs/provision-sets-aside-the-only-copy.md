# `provision` set aside a restored store that had the only copies

- **Found by** the tester of the fixes of `restore`, a model.
- **Showed as** history without 74 of 74 confirmed readings, after a restore of two gateways from a backup that lacked one. The rows were still under `removed/`.
- **Cause.** The new removal of left stores took "all but one answer" for "they have every row", though one of those had started empty. So it moved the store of the gateway that had yet to be copied out.
- **Fix.** A silent gateway's store is moved only if all the others had stores too.
- **Cost.** After such a restore, a gateway that never answers a `provision` keeps its old store in the state folder.
- **Test.** `test_a_gateway_that_has_yet_to_start_keeps_its_restored_store_if_another_had_none`.
