# Sparkplug fell ever further behind on a far link

- **Found by** a tester, a model.
- **Showed as** a bridge that was 48 s behind after 90 s, at 400 readings a second and a round trip of 600 ms.
- **Cause.** Any answer slower than 250 ms was taken for a narrow link, and kept batches at 100 rows.
- **Fix.** An answer is slow if it takes 250 ms longer than the connection's quickest.
- **Cost.** None. One batch of up to 5,000 rows is still in flight at a time.
- **Test.** `SparkplugNode.HistoryKeepsUpOverAFarLink`.
