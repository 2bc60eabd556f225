# Draft: six findings in CometBFT v0.40.1

**This has not been sent.** Findings 3 to 5 can harm live chains. Send it through the private channel in CometBFT's security policy, and
do so before this repository is made public.

---

We embed `consensus.State` and `consensus.Reactor` from v0.40.1, with seven validators of equal power, of which two may be Byzantine.
Transport, stores and block sync are our own. Timeouts were shorter than your defaults: propose 500 + 200r ms, prevote 100 + 50r,
precommit 20 + 50r; `peer_query_maj23_sleep_duration` was 500 ms. **We have run none of this against a stock node,** or any other version.
All six lie in code that we did not change. Only the fifth needs control of the order of messages.

## 1. Two of seven validators can stop the chain by hiding locks

**What happens.** No block is decided for as long as the two keep it up. We saw none for 75 s, up to round 35, when we stopped.

**How.** Both prevote nil to everyone. As proposer, one of them sees to it that four honest validators prevote for a block, and that one
of them has not yet precommitted. Just before that one's `timeout_precommit` ends, they send it a `VoteSetMaj23` and their second
prevotes, for the block. It locks, and enters the next round. From then on it prevotes for its locked block, and honest proposals get
four prevotes. Before it gets to propose, the other Byzantine proposer locks a second victim on a newer block, and so on.

**Why.** Termination (Lemma 6 of "The latest gossip on BFT consensus") needs every correct validator to learn of a lock's polka before
leaving that round. Three things stand in the way.

- `handleTimeout` for `RoundStepPrecommitWait` calls `enterPrecommit` and then `enterNewRound`. So a validator can lock with no time
  left, however long the timeout is. With prevote 200 + 50r and precommit 400 + 100r we still saw rounds 0 to 5 fail.
- A conflicting vote counts only after a `VoteSetMaj23`. `queryMaj23Routine` sends one only for the peer's current or proposed POL round,
  and sleeps in between. A polka that needs conflicting votes therefore does not spread in time, or at all once the round is over.
- `ValidBlock` is set only for a polka in the current round, so one that arrives later does not change what is proposed.

We believe that this is related to tendermint/tendermint issue 7900.

**What we did.** We make the validator precommit halfway through `timeout_precommit`. When a round fails, it sends each polka whole, and
the locked block, to every peer at once. Precommitting at the *start* of that timeout looks unsafe for liveness: three fast honest
validators and two Byzantine ones could always cut off a slow one.

## 2. A commit that only one validator has seen can stop the chain

Three honest validators precommit a block. The two Byzantine ones precommit something else to all. Later they show their second
precommits to one validator that lacks the block. It enters `RoundStepCommit`, stops voting, and waits for the block. The others have
moved on and reset `ProposalBlockParts`, so they do not serve it. It does not get them to count the conflicting precommits either, since
it claims a majority only for their current round. The four that are left can never have +2/3 of any votes.

We saw this strategy leave the chain without a block for 29 s, until we stopped it. The steps above are from reading the source; we did
not trace that run. We now send a commit whole to any peer at its height, even before we have the block.

## 3. A validator can lose its lock in a restart

**This one bears on safety.** `Reactor.Receive` applies `VoteSetMaj23` straight to the vote set, so it never reaches the WAL. If a polka
needed a conflicting prevote, replay rejects that vote, finds no polka and takes no lock. The validator has precommitted the block, and
may now prevote for another in a later round. The signer does not object, since that is a new round.

Byzantine validators can make any lock of their rounds rest on conflicting votes, at no cost. One ordinary restart of an honest
validator at that height then adds a third amnesiac to the two, which is enough for a fork. We have a test that shows the lost lock. We
did not build the fork.

**What we did.** At first we dropped claims about prevotes, and made our own from `ReportConflictingVotes`, which also runs in a replay.
We now save the lock itself, as under finding 5. Writing the claims to the WAL would be the direct cure.

## 4. One proposer can crash validators, again at every start

A block's hash covers neither its encoding nor the height, round and block ID of its `LastCommit`. A proposer can so give some validators
a *twin*: the same hash, with another part set. With an unknown protobuf field appended, `finalizeCommit` panics ("expected
ProposalBlockParts header to be commit header"). With another `LastCommit.Round`, `enterPrecommit` panics at the polka. WAL replay
repeats the panic, outside the `recover` of `receiveRoutine`.

**What we did.** We drop an assembled block unless it encodes back to the same parts and its `LastCommit` verifies. Comparing whole
`BlockID`s where the code now uses `HashesTo` would be the direct cure.

## 5. A replay can miss a lock, because `TxsAvailable` is not in the WAL

**This one bears on safety, and we built the fork.** It needs `create_empty_blocks = false`, or an interval for empty blocks.
A validator waits for transactions in round 0. Meanwhile it gets a polka, the block and then the proposal. `handleTxsAvailable` ends the wait, and the
validator prevotes, locks and precommits. `receiveRoutine` does not write that event to the WAL. So a replay stays in `RoundStepNewRound`, adds
the validator's own votes, and takes no lock. In round 1 it prevotes for another block. With two Byzantine validators of seven, two honest ones then commit different blocks.

There is a second way. If `LoadBlockMeta` has nothing for the last height, as after a start from a snapshot, `needProofBlock` makes the replay skip the wait.
It then ignores the timeout that ended the wait in the live run.

**What we did.** We no longer replay. Our `PrivValidator` saves each vote, the locked block and the earlier votes, and we set `RoundState` from them before
`Start`. Logging the event would be the direct cure. Restoring the lock from the validator's own last precommit would cure the whole class.

## 6. A wall clock that is set back delays the next height

`scheduleRound0` and `handleTxsAvailable` sleep until `StartTime`, which has no monotonic reading. If the clock is set back between the commit and that call, the validator sleeps for the whole step.
Validators with one source of time can all do so at once.

**What we did.** Our `TimeoutTicker` bounds those two waits.

## Four requests

- Our only hook between assembling a block and using it is a log message. A real one would help embedders.
- The WAL's size limit counts every file in its folder, and pruning can delete the current height's votes. It should never do that.
- `State` has no setter for its WAL, so we write to the field with `unsafe`.
- A stopped WAL leaves two goroutines of `autofile.OpenAutoFile`, and `readGroupInfo` panics if the folder cannot be listed.

## To reproduce

In our repository, each of these fails when the defence named beside it is taken out.

| finding | `go test ./internal/order -run` | defence |
| --- | --- | --- |
| 1 | `TestTwoServersCannotStopTheLog/split-lock` | `showPrevotes` in `locks.go` |
| 2 | `TestACommitIsGossiped` | `showCommit` in `locks.go` |
| 3 | `TestALockOutlivesARestart` | restoring the lock in `resume.go` |
| 4 | `TestNonCanonicalBlocks` | `refuseTwin` in `engine.go` |
| 5 | `TestARestartCannotForkTheLog` | restoring the lock in `resume.go` |
| 6 | `TestAClockThatIsSetBackDoesNotDelayTheNextHeight` | the bound in `ticker.go` |

The attackers are in [`drill/traitor/obstruct`](../drill/traitor/obstruct/strategies.go).
