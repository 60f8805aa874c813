# The Android app

No handset or emulator was available. Each decision rests on Android's documented behaviour, on Robolectric, or
on the built APK. None was measured on a phone.

## One wiring for both hosts
`LanNode` held the order in which a device takes its lock and opens its counter, store, radio and API. That order
guards against restored disks, so a second copy was not acceptable. It is now `RunningDevice`, and a `DeviceHost`
supplies the radio, the sensors, the API's socket and two hooks.

## Who owns the device
The first design had the service start and close the device. But the WebView polls every 2 s with its token, so
closing the server under a live page hands the token, and the next typed note, to any app that binds the port.

| Option | Verdict |
| --- | --- |
| A new token at each start | The stolen token is useless, but the page still posts notes to the other app |
| Serve the page through `shouldInterceptRequest` | It gives no request bodies, and ODK Collect needs a socket anyway |
| The `Application` owns the device, and never closes it | Chosen: the socket and the page end together, with the process |

So the ODK destination is read for each submission, since changing it cannot restart the server. A storage failure
kills the process.

## Timers
The driver's thread waits on a clock that stops in suspend. A permanent wake lock would cost the model's 100 mW,
against a budget of 23 mW. The driver now tells its host each due time. Under 5 s the host holds the lock, and
otherwise sets an exact alarm that Doze allows. The alarm is never more than 15 minutes ahead, so it is also the
watchdog for a killed process and the retry of a failed start; there is no separate mechanism for either.

## Battery
A phone does not know its next charge. Scaling only the joules by the battery's level would halve the radio's
power at 50%, for a phone that is on schedule. The level therefore caps the time to the next charge too, which
keeps the power constant down to 15%. Below that it falls in proportion, and is zero only on an empty battery.

## Notifications
A mark in the store would put a host's concern into the inbox rows that facility members merge. A cursor file
beside the store is enough: it holds an index with its epoch, because a wiped store reuses indexes. It is saved after
posting. A crash in between posts the same tag again, which Android treats as a silent update.

## What the checks found
- **XML.** Android's `DocumentBuilderFactory` throws for all three settings that the ODK server used, so every
  submission and form list would have failed. The API check passed, because the methods exist, and Robolectric
  uses the JDK's parser. The limits are now SAX handlers, and a test selects Android's DOM. Android's SAX parser is
  native code and remains untested.
- **SQLite.** By default Android deletes a corrupt database, adds a table, and on Android 9 selects WAL. It also reads
  the file on opening, binds query arguments only as strings, and appends a NUL to text read as a BLOB.
  The JVM's damage test then failed at seed 76 with "the storage is full": Robolectric's build of Android's SQLite answered
  a read of a damaged file with `SQLITE_FULL`, so the store would have refused work and never salvaged itself. From a
  query, that error now counts as damage.
- **Regular expressions.** `\p{Graph}` is ASCII on a JVM and Unicode on Android, where a damaged token would have passed.
- **ODK Collect** tests for a network before it lists or sends forms, even to a loopback address. Nothing in Vikela
  can change that, so the screen and the checklist say so.
- **Libraries.** The first APK made 1,910 distinct references to the platform. None to `java.*` was above API 26, and
  the 21 others were our own guarded calls. Only noise-java needs a keep rule of its own.

## Running the JVM's store tests
They use JUnit 5, and Robolectric JUnit 4. A launcher inside the sandbox runs them unchanged. Replacing the static
`JdbcConnection.PORTS` failed twice: the field is final, and with its package instrumented JUnit no longer resolved a
`@TempDir` parameter there. A shadow of the one class works.

The damage and power-loss tests took about 60 s on each API level, with the same results, so they run on API 26 only.

## Size
The signed APK is 1.2 MB with R8. Names are not obfuscated, so that a stack trace from a phone needs no mapping file.

## Signing
Creating a key whenever none is found would give each new build machine its own, and the only way to install its
APK erases a phone's notes. The script takes the key's path, and creates one only on request.

## What runs

| Part | Behaviour |
| --- | --- |
| Service | Starts at the first unlock after a boot, and after an update. If the process is killed, Android or the app's next alarm restarts it. After "Force stop", the user must open the app. |
| Timers | Count suspend. The processor sleeps between steps, and an alarm wakes it. |
| Battery | The radio's budget shrinks with the battery's level, and a charger refills it. What the radio spends is still modelled. |
| Storage | The store, commit counter and keys are in no-backup storage. The Keystore encrypts the store's key. "Clear storage" in Android's settings erases nothing, and leads to the library. Uninstalling erases everything. |
| Notifications | One for each unread urgent note or reply, each alert, and each overdue referral that is not dismissed; also reminders, outcomes and follow-ups. They return after a boot or an update. They name the other person, and never hold a note's text. Only the newest are kept. |
| API | Listens on `127.0.0.1` and needs a token, which only the app's own WebView gets. The WebView loads nothing but the port that its own process holds. |
| Files | A PDF opens in the phone's viewer, and other files are saved where the user chooses. A new photo or an opened PDF is unencrypted in the app's private cache for a few minutes. The app takes photos itself, so none enters the gallery. |
| Proxies | A WebView older than Chrome 72 would send notes to a network's HTTP proxy, so the app shows none while there is one. They still travel. |
| WebView | While it is missing or being updated, the app says so and shows no notes. They still travel. |
| Keyboard | Is asked not to learn what is typed. |
| Screenshots | Are blocked while notes are shown. |

## What the tests cover

`mvn -Pandroid verify` adds these to the other tests, and `.ci/run` also signs and verifies the APK.

| Test | Covers | Cannot show |
| --- | --- | --- |
| Robolectric on API 26, 29 and 34 | Service, alarms, notifications, screens and recovery | A real Keystore, WebView, camera or Doze, and vendors' task killers |
| Two whole apps, and their radios alone, over a fake Bluetooth and Wi-Fi with the platform's limits (`-Dvikela.air.seed=N` changes its faults) | Enrolment, a referral and its receipt, a resumed file, process death at each step, denied permissions, adapter toggles, failed dials and cut links | A real Bluetooth or Wi-Fi stack, suspend, and a crowd |
| Updates and field tests between two apps on that fake | Signed APKs accepted and refused; the fake's values measured, imported and simulated | Android's own signature check and installer; a real battery gauge |
| The JVM's tests of a store's upgrade, on Android's SQLite classes | Reading earlier releases' stores on each API level; their damage and power loss on API 26 | A phone's own SQLite version and flash |
| R8's output on a JVM with a 64 MB heap | Notes and a file exchanged with `vikela node`; ODK; the web app's files | Android's runtime, and its SAX parser and XML writer |
| API signatures | That the APK, with its libraries, calls only Java methods of Android 8 | Calls by reflection |

Code that calls an Android API above level 26 has `@RequiresApi`, and its caller checks the version.
