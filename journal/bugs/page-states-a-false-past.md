# The page stated a false past, and other small untruths

Found by the page's tester, a model, in Chromium.

| how it showed | cause | fix | test |
|---|---|---|---|
| After `apply`, an earlier outage was denied | the board was made anew | flows and gateways that stay keep their past | `LivePast.AChangeOfThePlant*` |
| A removed flow's or gateway's outage was denied | the board dropped them with the lists | they follow the listed ones, closed, until their removal is older than the board. What a removal ends is "taken out of use", not "back" | `LivePast.ARemoved*`, `LivePast.AFlowThatIsRemoved*`, `test_a_relay_has_no_room_that_a_repeater*` |
| An added device was at an invented place | the plant was read once | it is read at each change of the lists | the same |
| A loop was "back" while its valve was pending | any state but a mark ended a loss | `pending` does not | `Past.ALoopIsNotBack*` |
| An alarm's "since" was its latest restatement | so it was computed | it is the start of the marks, with that of the cause beside it | `Past.ALossThatBeganBefore*` |
| A zoomed record misdated a loop's loss | changes before the window were dropped | a lasting mark's are kept, and a loop's last 1,000 | the same |
| A click on an earlier event stayed in the window | | it zooms there | `test_an_event_from_before_a_zoomed_part*` |
| Times were wrong after a quick restart of `view` | the page kept the old start | each moment names it | `test_an_open_page_follows_a_server*` |
| An unknown flow showed another, and `t=1e30` a false banner | | it says so; the time is clamped | `test_a_link_to_no_flow*` |
| A lost gateway offered room, and relays carried commands after the plant had ended | | "out of service"; none are counted without gateways or a controller | `Load.AValveWithoutAController*`, `test_a_gateways_outage_names*` |

**Cost.** Up to 1,000 changes are kept for each flow of a loop. An open page reloads once more, 5 minutes after a removal.

**Left.** A reason follows a gateway's return only at its next restatement, up to 3 s later.
