# Listening on a handset: one objective, a floor and a governor

A handset selects an advert interval and a scan mode, not a phase, so the slot clock could not run on
one. Its hamlet and gateway rules also failed: on `clinic` seed 104 with a remote village, 4 of 108
urgent notes arrived. Commit `aed708b` has that design. Now 108 arrive, as with `periodic`.

A mode is written as the advert interval in ms and a scan: L is low power, B balanced, P probes.
"Ratio" is the urgent 24 h share over the oracle's. Forwarding and ordering changed between the builds
below, so compare figures only within a table. Some tuning builds skipped X25519 to run faster.

## Design

| Choice | Why |
| --- | --- |
| The floor advertises and hardly scans | Only an advertiser can be dialed, and adverts cost no wakes. It is derived from the profile: 1000P on `android`, where a host can afford B, and 250P on `android-slow`, where it cannot. |
| Probes for permanent neighbors | A one-second scan fits in the wake that starts it, so its cost is independent of what it hears. It is one more mode for the same objective, not a rule. |
| Capture is evaluated against a peer in the same mode | Against a fixed scanning peer, the best response is to stop scanning, and then nobody scans. Not run. |
| Isolation is a count of outside contacts, averaged within the village | The age of outside news differs about threefold between ordinary and remote villages, the count about thirtyfold. Estimated, not run. |

## Each change

`clinic` without files or markets unless stated.

| Change | Scenario | Before | After |
| --- | --- | --- | --- |
| A shared daily profile as the prior, with a 3 h kernel for the 7 h one | Seed 101 | 4.39 mW, capture .9991 | 4.08 mW, .9982 |
| No factor of 1.5 for holding an urgent note, and 1.5 times the value instead | Seed 101, remote village | | 4.38 mW, the same 89 remote notes. Deleted. |
| No search in a programme of one village | Workplace | 12.7 mW, ratio .73 (one seed) | 3.1 mW, .59 |
| A 5 s deadline in the prior of contact lengths | Workplace, effort 10, three seeds | 4.2 mW, .60 | 8.8 mW, .74 |
| No advert once urgent notes have no energy | Conference, slow | .45, 2 radios exhausted | .51, none |
| Optional sessions only from the surplus; routine notes and Wi-Fi leave the floor its energy | Conference, slow; households, slow | .51; .76 | .78; .84 |
| Absence after 6 s of receiving instead of 3.5, measured together with the row above and a lower contact value | Households | 4.87 mW | 3.86 mW |
| No mode above the mean budget | Slow, files and markets, six seeds | .897, 15.7 mW, 74% of requests | .897, 15.5 mW, 79% |
| Expiries share wakes when no energy is spare | Conference seed 32, slow | 1 exhausted | None |

The third row was a surprise: the needless search helped, because 20 s contacts are limited by throughput
and an earlier dial moves more. The capture model had saturated, which the fourth row corrects.

Wrong guesses:

- A housemate that four probes missed became a new contact, about every five hours. With almost no
  exposure at night, that taught the predictor that nights are busy.
- A clinic's two other phones dialed it at every probe. A live path expired between probes, and the next
  advert revived it as news. Adverts now only extend a path. That gained no delivery (.844, then .839).
- The last exhausted radio was blamed on the crowd policy's scan, which did bypass the governor. Closing
  that changed nothing. The clinic was waking about every 25 s for expiries.
- A remote village labelled as part of a large one was expected to fail. It delivered the same notes
  (89, 96 and 72 on seeds 101-103), because counts are averaged only among devices that meet.

## What limits the slow radio

`clinic` with files and markets, seeds 101-103 and 105-107. `ideal` has a ratio of .942.

| Variant on `android-slow` | Ratio | Requests met |
| --- | --- | --- |
| Before the cap on modes | .897 | 74% |
| Three times the effort | .891 | 66% |
| Wi-Fi joins may use the reserve of urgent notes | .895 | 76% |
| Optional sessions may use all energy above the floor | .892 | 76% |
| Files leave another 600 J | .903 | 20% |
| No files | .904 | |
| No files, 250L always, ten times the budget | .908 | |

Energy and files explain a quarter of the gap. The rest is the radio's slow discovery, dials and rate.
On a field ward [energy matters more](slow-radio-gap.md).
Raising the Wi-Fi threshold 2 and 3.5 times gave .891 and .885 for .894, although many joins end just as
the backlog does.

## Delivery against power, commit 7e81402

Seeds 31-33. "Villages" is `scenario generate clinic --titles 0 --market-size 0 --hamlet-size 12`.
Cells are ratio / mW. [The benchmarks](../benchmarks/results.md#listening) have the current curves.

| Policy | Villages, `android` | Villages, slow | Conference, `android` |
| --- | --- | --- | --- |
| Ours, effort 0.2 | .914 / 2.92 | | .988 / 3.75 |
| Ours, 0.5 | .922 / 3.67 | .880 / 14.4 | .988 / 4.55 |
| **Ours, 1** | .926 / 4.24 | .880 / 15.7 | .974 / 5.51 |
| Without prediction, 0.5 | .915 / 4.16 | | .986 / 4.88 |
| Without prediction, 1 | .926 / 5.39 | .863 / 17.5 | .987 / 5.66 |
| `periodic`, 1000L | .890 / 3.59 | | .984 / 3.97 |
| `periodic`, 250L | .928 / 5.82 | .864 / 18.6 | .993 / 6.30 |
| `linear`, 250L | .921 / 4.68 | | .991 / 4.52 |
| Ours on `ideal` | .927 | | .998 |

At equal delivery prediction needs 0.79 of the power in the villages. On the two-day conference it has
nothing to learn, and the default's .974 is below every baseline; that dip is unexplained. On the slow
radio the conference is bound by energy, at .71.

`district` takes 4.13 mW, for .989 of the share on `ideal`. By the table, 3.4 mW would cost about half a
point of referrals. The budget is 20 mW, so the default keeps the referrals.

## Remote village, commit 7e81402

Scored urgent notes that arrived, of 108; means of seeds 31-42, with files and markets.

| Visits | Ours | `periodic` | Worst seed, ours over `periodic` |
| --- | --- | --- | --- |
| 05:00-23:00, `android` | 95.0 | 98.7 | .80; seeds 35, 38 and 39 are under .9 |
| 05:00-23:00, slow | 89.3 | 86.0 | .86 |
| Any hour, `android`, seeds 31-41 | 95.9 | 95.0 | .99 |

A later build logged seeds 38 and 39: every visit became a session. A few days' notes leave with one
visitor, so one carrier's luck moves twenty of them. Seed 38 then delivered 108 for 94. Seed 39 stayed at
80, and under three other simulator seeds delivered 102, 102 and 102, against 103, 102 and 102.
[remote-village-tokens](remote-village-tokens.md) has the deciding contacts and the cause.
