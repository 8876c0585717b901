# The page keeps to what it knows

A tester, a model, used the page on a running plant and found twelve faults. They have four causes.

## The past was drawn from the present lists

Marks were kept by time, but terms, loops and membership only as they are now. So a new `loop` moved past events, and an
earlier moment was shown against new terms. The board now keeps each flow's rows and each device's absences by time.

| option | outcome |
|---|---|
| A whole directory for each version | Not built. Places differ between versions, and every document names things by place |
| One list of places, and a flow's older row in the moment only where it differs | Chosen. A moment is no larger until something changes |

## What was not known was shown as a fact

- **Routes.** A device states its first hop about once a minute, and one that had not was taken to load no relay. Its messages now
  count as untraced, as those beyond a repeater do, and the page says how many routes it lacks. Having the controller pass
  routes on was not built: it changes the wire, and is no help before the first controller.
- **Starts.** Trouble at first sight is dated "or earlier". The history has a gateway's true start only if a controller ran then.
- **A first controller's `pending`** ended the observer's own `admitted`, and a promise that ends is a mark. An undecided keeper is now
  not believed over the observer's own judgement. The first attempt applied that to valves too, of which an observer has no judgement,
  and showed them refused for 1.5 s.

## A change of the lists reloaded the page

Choices went by place. They now go by name, and the page fetches the new lists. It still reloads for a new server, whose page may differ.

The address always has the moment. A bookmark would then open in the past for ever, so one taken at "Now" says so, and leads to the
present once its moment is gone. A reload is told from a link by `history.state`.

## A slider lay over the timeline

A browser moves a slider to a finger's first touch, before it knows that the finger scrolls. The slider now takes only keys, and
`scrub.js` waits for a tap or a sideways move.

**Tests.** `tests/page/past_test.cpp` and `test_choices.py`.
