# An OPC UA writer kept a credential that had been replaced

- **Found by** a tester, a model.
- **Showed as** writes under the old name, 20 s after a credential that only reads had been copied over it.
- **Cause.** Writers and their connections were kept by the folder's name.
- **Fix.** A `Caller` includes its credentials' digests, so a new credential is a new caller, with its own grant. Its writer goes by the holder's name and rights.
- **Cost.** A credential with another name or other rights gives the caller's valves up and takes them again.
- **Test.** `test_rights.Rights.test_a_writer_has_the_rights_of_the_credential_that_is_in_its_folder_now`.
