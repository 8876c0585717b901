# A standby's command could go out before `on_charge`

**Found by** a developer, a model, who traced [a false `unfenced`](unfenced-first-command.md). It was not that one's cause.

**Showed.** The manual says that a standby's commands are `not_sent` until `on_charge`. On the live pilot, a standby called `send` from a timer every 300 µs while its primary was killed. In 15 takeovers of 20, a command from before `on_charge` was confirmed.
The controller did hold the valve, so nothing was unfenced. But an application that sets its output up in `on_charge` would move the valve once from its old state.

**Cause.** `send` moves the clock on, which can take the valve, and [calls no listener](callbacks-inside-send.md). The clock also moves on between two callbacks, and the news of the gain then waits behind the others.

**Fix.** A valve that has been gained turns commands down until the listeners' turn to hear of it. Until then `status` calls it `vacant` and not `in_charge`, so a program that polls is not misled. The same probe then showed 0 of 20, and each first command after `on_charge` was confirmed.
`open` and `take_over` end that wait, since the application has asked. The Modbus server opens a vacant valve and sends in one go, so a wait without that exception would turn its first write down.

**Cost.** A command that falls into that moment is `not_sent`, and the next one goes. The simulator tells the listeners before each of an application's turns.

**Also.** `at_once` gave its work the reading from before the listeners ran. So a command could be dated before a mark that the application had already been told of. It now gives the controller's own time, as `now()` does.

**Tests.** `UntoldTakeover.*` and `ControllerClient.WorkAtOnceIsNotDatedBeforeWhatListenersWereTold` failed before the fixes. `Listeners.ACommandMayFollowATakeOverBeforeAnyIsCalled` holds the exception.
