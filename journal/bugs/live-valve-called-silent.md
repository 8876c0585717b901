# A working valve stayed `device_silent`

Found by the library tester, a model. It is the bug of [slow-valve-unheard-after-lost-command.md](slow-valve-unheard-after-lost-command.md), met after a controller's restart, and has the same fix and test.
