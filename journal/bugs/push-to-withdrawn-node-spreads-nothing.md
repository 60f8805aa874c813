# A push to a revoked node succeeded, and reached nobody

- **Found:** by a tester. `sync --revoke-missing` had revoked the office's node. A later revocation was pushed to it,
  with exit status 0, and the clinic went on trusting that handset.
- **Cause:** A withdrawn device neither advertises nor dials, and informed peers take nothing from it. `push` did not check.
- **Fix:** `push` and `serve --push` read the device's status, and fail if it is withdrawn. That includes the push that
  withdraws it, whose other entries spread only if a peer happens to dial it. If that withdrawal is the only new entry,
  the handset has stopped as intended, so `push` exits with 0 and says to push to another device too.
- **Cost:** Two status calls for each push. `PUT /v1/roster` is unchanged, so the check also works against 0.4.0.
- **Test:** `RosterPushTest.pushOfAnotherRevocationToAWithdrawnNodeFails`.
