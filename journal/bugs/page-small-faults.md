# Smaller faults of the page

**Found by** a tester, a model, in Chromium at 0.3.0. The fixes cost nothing.

| showed | cause | fix | test |
|---|---|---|---|
| A link whose moment was gone opened the present in silence | That is meant for bookmarks, but was not said | The clock says so | `test_a_link_whose_moment_is_gone_says_so` |
| The plot of a flow with five values was 58 px high | It got what the text left | It has a least height, and the panel scrolls | `test_values.py` |
| A loop that had just been added was "lost" | `refused` counted as a loss | A new flow can be lost only once it has been admitted | `LivePast.ALoopThatHasJustBeenAdded*` |
| The header had 69 flows and the table 71 | The table keeps removed flows for their past | It counts them apart | `test_a_change_of_the_lists_keeps_the_choices_and_the_past` |
| A flow had 1 hop in the table and 8 on the map | One came from the device's last report, the other from the plan | Both come from `Routes` | `test_a_flow_has_as_many_hops_as_the_map_draws*` |
| Alarms read "On trial: GW-1" and "Busy relay: GW-2" | Title and blame were joined blindly | Each has its own words | `test_an_alarm_that_blames_a_gateway_does_not_call_it_a_relay_or_on_trial` |
| The banner ended in "AbortError" | The request was ended without a reason | It has one | `test_values.py` |
| Enter on a device in Links dropped the focus | Every entry was replaced | The first new entry takes it | `test_the_links_lead_from_the_worst_device*` |
