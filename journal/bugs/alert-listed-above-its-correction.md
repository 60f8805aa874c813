# An older alert was listed above its correction

A tester saw it in a browser: two publishers alternated four alerts while a phone was off, and it listed them as 3, 1,
4, 2, with no time of sending.

**Cause.** Alerts were ordered by arrival, and each publisher's log arrives as a whole.

**Fix.** An alert states its publisher's date, and an order key above that of every alert its publisher knew. Deriving
the age from the remaining lifetime needs no new field, but a carrier that was switched off makes an old alert look
newer than its correction.

**Cost.** Two optional tags, about 14 bytes, which 0.4.0 relays unread. Alerts sent by 0.4.0 keep the order of
arrival.

**Test.** `AlertsScreenTest.alertsOfTwoPublishersThatArriveTogetherAreInTheOrderOfSending`.
