# Three suspected losses: one is gone, and two have no fix

A model that listed the known bugs found these without a test.

## A vanished `before`

That file is [no longer kept](bug-316-admissions-checksum.md). The ledger now [finds copies](../../docs/protocol/ledger.md) itself, so no file of one server decides it.

## A withheld post that returns

[Bug 325](bug-325-restored-withholding.md) left four ways. In each, the server has the bytes and hears the messages of a run in which nothing was withheld, and in which it must serve.

| way | the run that looks the same |
| --- | --- |
| A mirror's whole folder goes back | A mirror that was off since the backup. It has no key, so nobody can keep its list for it. Since bugs 871 and 1081, its list or its archive alone is enough |
| A server loses its disk before the withholding is in the log | One that lost its disk just before the command. `withhold` says that it is not yet safe, and `status` warns |
| A whole home goes back, and it hears only two liars and two servers that were cut off | Five servers beside two that are down, which must go on. A mark that survives stops this, and so does a missing one |
| A machine goes back with its memory | A pause. Asking four peers before each read would narrow this, but would take every post off the site in any stall |

They are a limit, marked `restored-withholding`. `TestARestoredMirrorStillWithholds` shows the first.

## A word that is refused

After a power cut, waiting servers [refuse](bug-400-word-and-archive.md#what-is-left) the round of a mirror that missed the last one. That is the rule at work.
The word says that no later round is out. A mirror that missed one round may have missed the next, so its number shows nothing.
Letting it fetch the round from the waiting servers would only have it repeat their own number to them. The refusal says whom to ask, and any true word ends the wait.
