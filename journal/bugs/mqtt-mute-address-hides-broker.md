# A broker's first address that accepts and says nothing hides its second

**Fixed** [later](mqtt-waits-on-a-mute-address.md), with the test `test_a_first_address_that_accepts_and_says_nothing_does_not_hide_the_second`. The rest of this page is from before that.

**How it shows.** A name has two addresses. The first accepts connections and never answers, as a frozen broker does, and a broker runs at the second.
The bridge published nothing in 30 s. It found the broker as soon as the first address refused connections.

**Cause.** libmosquitto keeps the first address whose TCP connection opens, and starts from the top of the list at every try.

| option | why it was not built |
|---|---|
| Look the name up here, and give the library each address in turn | It would check the certificate for that number, and send it as the server's name |
| The same, with a TLS context of our own that checks the name | It replaces the library's check of the broker, and a mistake there gives the password away. That is no small fix |
| The same, only without TLS | A password needs TLS, so it would leave out the plants that log in |
| Bind to an address of the other family | It does nothing for two IPv4 addresses |

**Test.** `test_known_issue_a_first_address_that_accepts*` in `test_mqtt_return.py` is expected to fail.
