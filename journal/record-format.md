# The rest of a record

[The manual](../docs/files.md#records) has the files that the audit reads. This page has the others, and describes today's format.
`report` and `view` take each flow's terms from the record, and the audit from the plant that it is given.

| file | columns | has a row for |
|---|---|---|
| `nodes.csv` | `device,t_us,plan,ways_up,valves,ways_down,joins,joined_us,reported_us,lost,lost_us,noise_dbm,noise_us` | each change of a device's plan or survey. Lists of names have tabs between them, and the parent comes first. Levels are for channels 11 to 26 |
| `neighbours.csv` | `device,t_us,neighbour,measured_us,beacons_percent,signal_dbm` | each reported link. A device's rows of one time replace its earlier ones |
| `links.csv` | `from,to,frames` | each link that carried frames |
| `relays.csv` | `device,t_s,message_bytes,queue_mean,queue_max` | each 100 ms of a relay that `sim --trace` names |
| `timeline.csv` | `t_s`; `sent,promised,on_time,promised_on_time`, and the same for commands; `mean_delay_ms,max_delay_ms`; the flows in each state | each 100 ms, or more in a run of over an hour |

`terms.json` has the plant's lists. The two files below cover the scored seconds, unless they say otherwise.

| in `flows.csv` | meaning |
|---|---|
| `flow,device,direction,priority,deadline_ms,q,loop,alarmed` | what the flow asks for, and whether an alarm names it |
| `sent,promised,on_time,promised_on_time` | its messages |
| `late_receipts`, `triple_misses` | commands that arrived in time but had no receipt in time; runs of three promised misses, in the whole run |
| `held,marks,state` | whether it was admitted throughout, how often it was marked, and its last state |
| `cause,blame,reason` | the mark under which it sent most messages |
| `hops,via,bound_ms,chebyshev_ms` | its usual path, and the medians of its stated bounds |
| `quantile_ms`, `p50_ms,p90_ms,p99_ms,max_ms` | the measured q-quantile, empty if too many were lost or too few sent; delays of the messages on time |
| `bounded,covered` | promised messages that had a stated bound, and those that met it |
| `drops,scored_drops` | `reason=count`, for the whole run and the scored seconds. Another copy of a dropped message may still arrive |

| in `summary.json`, which `--json` prints | meaning |
|---|---|
| `version,plant,driver,router,seed,duration_s,score_s,wall_s,processes,frames` | what was run |
| `promises_kept,broken` | each broken rule, with its `count` and `examples` |
| `promised_share,by_priority,on_time_share,offered_per_s,promised_per_s,messages,delay_ms` | shares, rates and delays |
| `classes,commands_by_hops,readings_by_hops` | the same for alike flows, and by hop count |
| `flows,held,held_by_priority,loops,loops_held` | what was admitted throughout |
| `receipts_within_d,chatter,longest_miss_run,valves` | of the whole run. A flow chatters if it is marked three times in a minute |
| `bounds` | `flows_covered` and `held_flows_covered`: flows whose stated bound covered q. `median_ratio` and `chebyshev_median_ratio`: the bound over the measured quantile |
| `marks,drops,scored_drops` | marks by cause, and drops by reason |
| `air,control_airtime_share` | frames and their fates. `upkeep_share` is the air time that is not due to readings, commands or receipts. The control share counts frames of receipts too |
| `other` | figures of the simulator or the live run itself |
