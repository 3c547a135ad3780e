# The previous release wrote to an upgraded order store

An independent rollback test found that `9fe2ba7` opened the store and bound keys. No key was lost in that test, but that release
numbers no commits and deletes files after damage, so it bypasses the store's checks.

Its lock file is now a directory, which it cannot open. Cost: after a rollback, operations with a key get 503.

Test: `TestFirstReleaseCannotLockUpgradedStore`. Two tests beside it are expected to fail: damage at the end of a log that
`9fe2ba7` wrote is not detected, and damage in the footer of one of its tables panics.
