# A cut file issued a warrant to another owner

An independent test of the clients cut a file inside `desk-12`, and `desk-1` got the warrant. The owner column needed no final line break,
which is safe only for an address.

The import now refuses an unterminated owner that is the start of another name in the profile, of an address or of a hexadecimal key. Other
names still load, because editors often omit the last line break.

Test: `TestOwnerThatMayBeTruncatedIsRefused`.
