# Closing the tab undid a Cancel, and the post left at once

## How it showed

Tap Cancel, and close the tab within 1.5 s. On reopening, the post was waiting again, and left within 3 s, 3 times of 3. After a sleep a post left within a second in 5 tries of 6.

## Cause

A Cancel is saved by the next write, up to 4 s later. A client that comes back after a round's cut-off builds at once.

## Options

- **Write at the Cancel.** The time of a write would then show that there was a post.
- **Keep every post after an unclean stop.** Every closed tab is one, so no post would outlast a reload by itself.
- **Hold back every post for a while.** A post that is written after the start needs no such time, and the client would plainly be no cover in those rounds.
- **Hold back the posts that were found.** Chosen.

## Fix

A client with a page marks its posts at each start and wake. They stay out of every round whose cut-off is less than two periods later. Only the choice of post changes, so no byte or write does.
A wake is a jump of the date, a timer that is late by a long timeout, or a record that closed that far in the future, as after a paused virtual machine.

A Cancel that was never saved leaves no trace, by design. So the status says only that the last run was interrupted, and the page can advise pressing Cancel again.
Someone who comes back after 20 rounds finds the post [kept](bug-338-missed-rounds.md).

## Cost

Such a post is up to 90 s later. A phone whose page is never in front for a minute sends none. An observer who sees the wake knows that two rounds hold no older post from that client.

## Test

`TestACancelThatWasNotSavedCanBeRepeated`, `TestOnlyAPostThatWasFoundWaitsForTheGraceAndThenGoes`, and `TestAPostGivesTimeToCancelAfterASleep`, which also compares traces.
