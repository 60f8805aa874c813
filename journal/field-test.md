# Measuring phones for the simulator

## Problem

Most values of the `android` profile are assumed, and no handset was available. Users must be able to replace them,
and the simulator had no settings for Wi-Fi or for the energy of adverts and scans.

## Getting the radio

| Option | Result |
| --- | --- |
| Stop the device, and open a second radio | Rejected. It frees the API's port while the WebView holds a token, and no note can be saved meanwhile. |
| Time the device's own sessions | Rejected. The policies decide when to dial and join, so two idle phones give few samples. |
| Lease the BLE and Wi-Fi Direct transport | Chosen. The device sees no peer in range. The lease is only in the heap, so a kill needs no recovery. |

## Estimators

- Timing a scan from its own start would measure the scan's initial phase. The responder instead changes its advert,
  at phases spread evenly over the scan's period. A link stays open meanwhile, which may cost a real chip some scan time.
- The port filters repeated adverts, so loss is counted in whole intervals of delay beyond the shortest delay.
- The platform creates a group at the first join, so a second join separates the two times.
- Rates are medians of several links, since a link that fell back to GATT is four times slower.
- One night's drain as `radio.sleep_mw` would be wrong. It includes the cell modem and other apps, and anything above
  23 mW would exhaust every simulated radio. The difference of two nights, over the model's figure for the same night,
  is a scale instead. It cannot separate adverts, scans and wakes, so it multiplies all three. Link and Wi-Fi powers
  stay assumed. One percent of a battery is about 400 J, near a whole night's budget, so a level alone gives no setting.
- Discovery time is no setting: the model derives it from advert loss and the platform's fixed scan windows.

## Results on the fake radio

One run of `RadioMeasurementTest` with seed 1, on a loaded machine. It uses 16 dials, 40 advert trials, 6 discoveries
and one link for each rate, which is fewer than the app does. Half of the connection attempts fail, and from API 29 a
dial makes a second attempt on GATT.

| | Configured (API 26; later) | API 26 | API 29 | API 34 |
| --- | --- | --- | --- | --- |
| Dial failures | 0.5; 0.25 | 0.625 | 0.313 | 0.313 |
| Dial, s | 3; 4.5 | 3.23 | 5.14 | 5.15 |
| Advert loss | 0.2 | 0.13 | 0.245 | 0.216 |
| Discovery, s | about 5.5 | 3.58 | 5.5 | 5.45 |
| BLE, kB/s | 12; 50 | 11.4 | 51 | 51 |
| Create, s | 2 | 2.26 | 1.78 | 2.42 |
| Join, s | 8 | 8.5 | 8.48 | 8.25 |
| Wi-Fi, MB/s | 2 | 1.98 | 1.96 | 1.98 |

The fake's clock runs faster than real time, so in this test each tick waits while any app thread computes.

## Contacts

The first design ended a contact after 5 minutes of silence. A device may probe only every 30 minutes, so a night
beside a neighbor would have become a series of instants. The log now takes the device's own contacts, which count
silence only while the receiver is on.

A pseudonym is an HMAC of the roster index under the programme's first group key, so it survives key rotation and
needs no exchange. A random pseudonym for each phone would also hide it from holders of the roster, but only a
session could carry it, and most sightings have no session. The rows use the Haggle layout, which the importer had.

## The settings that a test measures

Put two enrolled phones a few metres apart. Choose Answer on one and Measure on the other, then turn both screens
off. Allow about 15 minutes. Test one pair at a time: a phone measures the first answering phone that it hears.

| Measured | Setting |
| --- | --- |
| Time of a dial, and the share that fail. A fallback from L2CAP to GATT is one dial. | `radio.link_setup_s`, `radio.dial_failure` |
| Adverts that a continuous scan misses | `radio.advert_loss` |
| Time until a low-power scan hears a new advert | A comment. The model derives about 5.5 s from its scan windows and 20% loss; a very different time means that the phone's windows are not the model's. |
| Rates on Bluetooth and Wi-Fi | `radio.ble_bytes_per_s`, `radio.wifi_bytes_per_s` |
| Time to create and to join a Wi-Fi group | `radio.wifi_create_s`, `radio.wifi_join_s` |
| Failed joins and broken links | Comments; the model has neither. |

The file gives each value's sample count and range. The next test replaces the results, so save them first.

During the test, notes are saved and still pass over a Wi-Fi network, but not over Bluetooth or Wi-Fi Direct.
Service resumes when the test ends, is stopped or loses the other phone, and after the app is killed.

Run "Night in normal service" and "Night with no notes passing" on two nights, in the same location and away from
Wi-Fi networks. Charge and unplug the phone first, then leave it alone. A test ends after 8 hours. A charger or Stop
ends it earlier, with no result if that is within 4 hours.

Each night gives the whole phone's drain. Their difference, divided by what the model charged on the night in
service, is `radio.discovery_energy_scale`. A phone with no charge counter reports only percent a day, which is
too coarse for a setting.
