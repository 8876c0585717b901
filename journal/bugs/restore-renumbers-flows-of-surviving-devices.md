# A restore renumbered later flows, and said that devices needed nothing

- **Found by** a tester, a model.
- **Showed as** two valves that obeyed no command.
- **Cause.** With the gateways and the state folder's machine lost, nothing knows which numbers later rows had. `restore` numbered them in the files' order.
- **Fix.** The numbers can't be recovered, so `restore` names each device file that it has changed, and says to copy it and to check the Modbus map.
- **Cost.** It may name a file that the device has already.
- **Test.** `test_a_restore_names_the_devices_whose_flows_it_has_numbered`.
