# A file with the wrong owner was replaced by a copy that lacked a text

A model that wrote none of the code found it on the real programs. A server had the last copy of a text in `archive/apart/N`, and lost its index. That file had the wrong owner.
The server started, fetched the round from a peer, and wrote that copy over the file. No server had the text.

## Cause

`reindex` and `Append` stopped only for the errors of a bad sector. They took every other error for "no such file". Eight earlier bugs were the same mistake.

## Fix

`durable.Read` and its kin answer present, absent, damaged or unknown. A link that leads nowhere is unknown, since its disk may only be unmounted.
An archive does not open while a file beyond its index is unknown, and `Append` puts no copy that lacks a text in its place.
A data folder is refused if its `era.toml` or an old era's snapshot is unknown. The first was written again, and the second caused the era's secrets to be erased.

The first attempt let `Append` carry on past any unknown file of an indexed round, as it does past a bad sector. An older test showed that it then took a round that it could not store.

Reading the same code showed that an imitated round ended the search in `locate` early. Withholding from a damaged round then erased a sound neighbour. The search goes on past an imitation.

## Cost

A start waits for the operator to mend the cause. A bad sector still counts as damage in data that can be made or fetched again: `owner`, `era.toml`, keys, roots and a round's spools.

## Test

`TestAFileApartThatCannotBeOpenedIsNotReplaced`, `TestAFolderThatCannotSayWhoseItIsOrOfWhichEraIsLeftAlone` and `TestAnImitationDoesNotEndTheSearchThatSparesSoundRounds`.
`TestStoredDataIsReadOnlyThroughDurable` keeps other reads out of the packages that store data.
