# Routing over gateways

**Problem.** With a modem in most villages, the oracle shows about 20 to 26 points more of the urgent notes within a day. A gateway must get a copy of each
urgent note and of its predecessors, and must not draw routine notes away from the carriers, which alone can deliver them.

**Method.** *Gain* is our 24 h share with `add_links.py --radios` minus that of its control, over the oracle's same difference. The links are assumed, never
measured. Each figure is one run of `simulate` with no files: field ward 101 cut to 16 days with 8 of warm-up, and ward 101 of `generate.py` cut to 13 with 6.

## Between gateways

Gateways run a distance vector of each other's indexes and villages, up to four links. Each hop stores the note with a token, so a route need not be up now: it
lasts through 12 hours of outage, and a stable network sends no routing record. A site with an uplink is the default route, since a clinic with the Internet seldom
has a radio path to its hospital. That rule is tested, but its gain was not measured.

Transit was not used. Its bodies expire in a minute, and a link may need an hour.

## Toward a gateway

A gateway as a landmark would attract every note, since the adverts do not tell urgent from routine. So each village's phones pass on a list of what its gateway
reaches, and one token of an urgent note leaves the router's control when a carrier has a path to such a gateway.

I expected that carriers would also have to be chosen for meeting the gateway soon, and scored each by the better of two targets: the destination, and a gateway
to it (commit "Carry urgent notes over narrowband links"). **It gained nothing.** The router already spreads an urgent note through its village. The extra
scores took it to other villages' gateways too, which then sent the same predecessors.

| | 2 h | 6 h | 24 h | 72 h | Gain | MB of frames |
| --- | --- | --- | --- | --- | --- | --- |
| Field ward, control | 3.9 | 10.5 | 32.7 | 78.5 | | |
| Gateways scored | 6.6 | 20.2 | 55.7 | 95.3 | 0.92 | 85 |
| **One token only** | 6.8 | 20.4 | 55.8 | 94.4 | 0.93 | 72 |
| Its oracle, 35.5 in 24 h without links | 8.2 | 22.2 | 60.5 | 99.5 | | |
| `generate.py`, control | 2.9 | 19.3 | 63.5 | 99.7 | | |
| Gateways scored | 7.9 | 36.7 | 91.5 | 99.9 | 1.06 | 86 |
| **One token only** | 8.1 | 37.7 | 91.6 | 99.9 | 1.07 | 62 |
| Its oracle, 67.3 in 24 h without links | 11.4 | 42.0 | 93.7 | 99.9 | | |

A gain above 1 means that the links also rescue notes that the oracle, but not we, brought in time without them. The field ward's two runs also differ by the fix of
[ages](narrowband-channel.md#ages).

## At 1% duty

The field ward's gain was 0.28 with bursts of one frame, and 0.35 with longer ones and an estimate of transfer times, both with gateways scored. A village's link
then moves at most 250 kB a day, and the oracle ignores that. No bound that counts airtime on every hop was computed.

## Not done

A note whose sender has no spare token crosses only if the sender is itself a gateway next to the destination. A hub does not know which villages lie behind
a clinic's modem, so it gives their notes to the clinic only if carriers make those villages near.
