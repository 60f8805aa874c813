# The slow radio's gap: a clinic's energy, and the BLE rate

On field wards, `android-slow` reaches as little as 0.89 of `ideal`'s urgent 24 h share. The table changes
one setting at a time on that ward: the first 12 days of `generate_field.py ward --seed 25`, scoring days
5 to 11. Each row is one run of `d50136b` without X25519. The gap is 88 notes.

| `android-slow` with | Share over `ideal`'s | `asleep` | `out_of_time` | `carrier_declined` |
| --- | --- | --- | --- | --- |
| No change | .882 | 25 | 24 | 70 |
| `android`'s dial failures and advert loss | .883 | 36 | 13 | 68 |
| `radio.ble_bytes_per_s=50000` | .946 | 8 | 14 | 49 |
| `energy.budget_j=60000` | .962 | 0 | 2 | 55 |
| That budget, and `listening=periodic` | .948 | 0 | 6 | 67 |
| That budget and that rate | .989 | 0 | 1 | 35 |
| `ideal` itself | 1 | 0 | 0 | 32 |

Energy and the rate explain nine tenths of the gap. They overlap, because a slower link doubles the
energy of transfers.

One device, `clinic-23`, is an end of 67 of the 88 extra late notes, and of 48 of the 49 `asleep` and
`out_of_time` hops. It attends a gathering on the last day of three charge periods. On those afternoons
its median discovery takes about 20 s instead of about 4 s, and it misses 6 of 32 contacts, against none
at other times. Under `periodic` with the larger budget it spends up to 8,171 J in a period, where the
default allows 6,000. The next thing to try is a limit on a busy destination's spending in a gathering.

[handset-listening](handset-listening.md#what-limits-the-slow-radio) found that energy explains only a
quarter of the gap on `clinic`, so the cause depends on the scenario. `district` was not examined. The
first six days of field seed 101 agree with the table, on a gap of only 14 notes: .962 unchanged, .978
with `android`'s dial failures, .995 with its rate and .992 with the budget.
