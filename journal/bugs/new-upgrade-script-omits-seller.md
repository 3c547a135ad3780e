# The upgrade test could not start from release 9fe2ba7

**Found by:** an independent test of the operator's tools.

**Symptom:** `scripts/test_upgrade.sh` failed at its first sale through the gateway, before it had upgraded anything.

**Cause:** The request lacked `from_owner`, which gateways require since `9fe2ba7`.

**Fix:** The script sends the field if the old release has it.

**Test:** The script itself, with the binary of `9fe2ba7`.
