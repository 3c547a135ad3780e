# Public packages without internal types

`receipt`, `message`, `proof` and `label` exported methods that took the internal `codec.Reader`. No other module could call them,
but they had to be exported, because each package decodes the types of the one below it.

| Option | Result |
|---|---|
| Make `codec` public | Not built. It satisfies the rule by adding wire internals to the API. |
| Move all decoders to an internal package | Not built. `proof` decodes its own types to verify evidence, which would be an import cycle. |
| Public aliases of internal types | Not built. The methods stay reachable, and their documentation disappears. |
| `DecodeAt(encoded, offset)` on the types that other packages decode | Chosen. The offset keeps the positions in error messages as they were. |

The cost is a second `Reader` on the stack at each package boundary. 20,000 iterations of `BenchmarkParse/together` took 1.02, 0.89 and
1.09 s of user time before, and 0.88, 0.92 and 0.97 s after, with 60 allocations each. The load average was near 100, so a difference of
under 10% would not show.

Some optimizations stay public, because they need unexported code of their package: the `hashesStates` argument of two decoders,
`ApplyDecodedItem`, `ItemSelector`, the `AppendWithEncoded` methods and `VerifyInclusions`. Moving them would duplicate a format.

The first attempt renamed `Decode` to `decode` on two types that embed `ChannelProof`. That hid the embedded method of the same name, and
the decoder called itself until the stack overflowed in the tests.
