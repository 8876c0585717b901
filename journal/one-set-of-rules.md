# One set of rules for lists

## The problem

Lists came in by `apply`, by `provision` or `run`, and by `propose`. The loader had the rules, `check` had one more, and `propose` had a handful. None knew how
large a message may be. Testers (models) found five ways to put lists in force that jammed a plant or shut its clients out.

## Options

| option | verdict |
|---|---|
| Write a proposal out as CSV, and load it | The rules would be in one place, but gateways and controllers may not link a file reader |
| **A function of the `Directory`** (kept) | `wire/list_rules`. `renumber` calls it, so every command does before it writes. So do `propose` and a gateway that is offered a change |
| Apply it to a peer's lists too | A gateway that had missed a flawed change of 0.3.0 would never catch up. For the same reason `apply` does not go back to a flawed row |

The loader still checks each cell, since only it knows lines and can list every mistake. It shares the limits and the checks of names.

## Size

| option | verdict |
|---|---|
| Raise the limits of a message | The stated limits need, by a rough count, 32 MiB on the wire and 90 MiB decoded. Clients of 0.3.0 would be shut out, and since a plant's past only grows, some refusal is needed anyway |
| Estimate from the text of the file | That was the bug |
| **Encode the lists, with their past, and measure** (kept) | 128 KiB are left for revoked names and keys |

Former deadlines are known only to gateways, so the tools can't count them. Room for the worst case would have refused 60,000 rows with the longest names, which work. So a gateway
whose lists would not fit forgets its former deadlines, and a sensor with an old file is unheard until it gets the new one.

## Left open

Whether a device has the memory for its valves, or a relay the routes, depends on the mesh that forms. `check` does not plan one. `plan` and `sim` do.
