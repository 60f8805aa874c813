# What narrowband links gain

## Method

Each scenario is generated with its seed, cut to its first days, and then given to `add_links.py` with the same seed.
The control gets no option. Each figure is one run of `vikela simulate`, and none has a violation.

| Scenario | Days; warm-up | Scored urgent notes | Commit |
| --- | --- | --- | --- |
| `generate.py district --seed 31`, without its files | 7; 2 | 4,657 | `25b6b60a` |
| `generate_field.py ward --seed 21` | 16; 8 | 1,969 | `21c3f2c8`; control `938d4ec5` |
| `generate_field.py ward --seed 22` | 11; 3 | 1,944 | `ce65306c` |

The short warm-ups favour the gain, since a control has had little time to learn its carriers. A gain can exceed the
oracle's where the control is further below its own oracle. The rows with smaller notes use the control with full sizes.

## Results

Shares of urgent notes shown within 24 h:

| Scenario | Options | Ours | Oracle | Channel's bound | Gain over the oracle's | Late over the control's |
| --- | --- | --- | --- | --- | --- | --- |
| `district` 31 | None | 63.4% | 67.7% | | | |
| | `--radios` | 92.3% | 95.2% | 95.2% | 1.05 | |
| Ward 21 | None | 44.0% | 47.1% | | | |
| | `--radios` | 62.8% | 67.2% | | 0.93 | |
| Ward 22 | None | 36.3% | 41.4% | | | |
| | `--radios` | 63.2% | 69.3% | 69.3% | 0.96 | |
| | and `--size-factor 0.35` | 64.6% | 69.3% | 69.3% | 1.01 | |
| | or `narrowband.duty_cycle=0.01` | 49.4% | 69.3% | 69.3% | **0.47** | |
| | `--signal --radios --visit-share 0.5` | 91.6% | 93.8% | 93.8% | | 0.13 |
| | and `--size-factor 0.35` | 91.7% | 93.8% | 93.8% | | 0.13 |
| | or `narrowband.duty_cycle=0.01` | 87.1% | 93.8% | 93.8% | | 0.20 |

The aims were a gain of 0.7 and at most 0.5 of the late notes, with goals of 0.9 and 0.25. At `25b6b60a`, before the
changes for low duty cycles, the two rows at 1% were 47.9% and 85.4%. `district` was run neither at 1%, nor with smaller
notes, nor with signal.

## The channel's bound

```sh
java -cp 'cli/target/vikela/lib/*' scenario/src/test/java/org/vikela/scenario/bound/ChannelBound.java SCENARIO 0.1 0.01
```

I expected airtime to explain the miss at 1%. By this bound it does not: it first binds at 0.5% (68.9% on ward 22, and
94.0% on `district`). But the bound is loose. It pools each modem's airtime over all days, charges no header or
acknowledgement, and sends only the 28% of urgent notes that contacts alone would bring late. A gateway cannot know which
those are. The gap at 1% is therefore partly the protocol's, and partly that of hindsight; I did not divide it.
