# Six screens misled their user

A tester found each in a browser. No fix has a cost.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A rejected retraction could not be accepted in the app. | Only a disputed one had buttons. | Its note keeps the button that accepts it. | `DecisionScreenTest` |
| A quarantined correction did not say that it is one. | Only an applied correction had a notice. | It has its own notice. | `DecisionScreenTest` |
| Deleting a corrected or retracted note silently kept the other version or the reason. | Those are separate notes. | The confirmation says that they stay. | `DecisionScreenTest` |
| A filter listed a new urgent note twice. | The matches included the urgent section's notes. | They omit them. | `InboxScreenTest` |
| A withdrawn alert seemed to be sent by its withdrawer. | The name had no label. | It reads "Withdrawn by". | `AlertsScreenTest` |
| **Replace** hid a withdrawal that came while its dialog was open. | The upload did not check the title's state. | It is refused, with the withdrawal's reason. | `PublishingScreenTest` |
