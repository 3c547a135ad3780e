# A mistyped order ID is not shown as refused

An order ID starts with its deadline, so a mistyped one has usually expired, and is `REFUSED`. The console tested for that outcome before it tested for a missing record.
Changing the outcome or the exit code was rejected: a program that holds the right ID needs that final answer before it enters a trade again. `recorded: false` cannot select the
wording either, because the gateway's own order that expired unsent has it too. The new field `unknown_id` does.
