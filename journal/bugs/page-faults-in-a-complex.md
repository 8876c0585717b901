# Faults of the page, most of them in a complex

A tester, a model, found these in a browser. They **are open**, and no fix was tried. Each test is expected to fail.

| fault | cause | test |
|---|---|---|
| An area's page does not name its area, and has no link back | It is the page of a lone plant | `KnownIssueHasItsPlantsNameAndNotItsAreas` |
| `/AREA` without its last slash is an empty 404 | No route has that form | `KnownIssueIsNotFoundWithoutTheLastSlash` |
| `view` of a complex's record says only that `plant.toml` can't be read | The record's folder is taken for a plant's | `test_known_issue_view_says_that_a_complexs_record_is_viewed_by_areas` |
| A link with a flow's name in another case finds no flow | `findFlow` compares exactly | `test_known_issue_a_link_finds_its_flow_in_any_case` |
| With a credential limited by `--only`, a relay that carries 8 messages a second has a load of 0, with no caveat | Loads add up only the flows that the page sees | `test_known_issue_a_limited_credential_shows_a_relays_whole_load` |
| A running `view` misses a newly listed area, and one that returns on other ports | It reads the areas and their addresses once | none |
| At 1366x768, a long reason pushes the chart's time axis out of view | The chart keeps its least height, and the panel scrolls | `test_known_issue_a_reason_leaves_the_whole_chart_in_view_on_a_small_screen` |
