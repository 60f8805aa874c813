# A revoked handset served its list of patients, and stored it as plaintext

- **Found:** by a tester. A form's entity list was readable through the ODK URL, the library and the data directory of a locked handset.
- **Cause:** published files counted as public, although the manual advises publishing a list of patients.
- **Fix:** a locked handset answers every download and export of a file with 403 `notes_locked`. The store encrypts chunks and pieces with its row key. No name or type tells which file has patients, so both cover all files.
- **Old content:** a value that fails authentication is read as plaintext, which is safe because content is verified by its hash. `ContentEncrypter` rewrites such rows in batches of 1 MiB between the device's steps, and resumes after a crash. Copying the store, as the upgrade from format 1 does, would need the space of the whole cache. Rewriting at the store's opening would delay referrals, and precede the mark that stops earlier releases.
- **Cost:** 28 bytes for each chunk, and one rewrite of the cache after the upgrade. Publishing 100 MiB took the node 0.61 to 0.94 s of processor time, against 0.57 to 0.87 s before, in four runs each on a loaded machine. Without the JVM's optimizing compiler it took 5.8 to 6.1 s, against 2.3 to 2.7 s. No phone was measured.
- **Tests:** `PatientListTest`, `ContentEncrypterTest`.
