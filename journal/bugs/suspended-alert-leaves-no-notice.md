# An alert or title vanished with no notice once a cut suspended it

- **Found:** by a tester in a browser. A worker who had read a thief's alert was not told that it was false.
- **Cause:** notices came only from withdrawals, and a cut signs none.
- **Fix:** at each load, an alert that has rung and a title that was held get a notice if only suspended entries state them. It has the state `withdrawn` and the flag `suspended`, so existing clients warn too. A cut that keeps the entry ends the notice, and the alert rings again.
- **Cost:** a revocation that travels without its cut raises notices for the publisher's genuine titles until the cut arrives.
- **Tests:** `InvalidatedContentTest`, `RevokedPublisherTest`. Two of its cases expected no alert at all after a cut, and now allow the one notice of the forged title. The comparison with an earlier release's answers omits the notices of suspended titles, which the upgrade adds.
