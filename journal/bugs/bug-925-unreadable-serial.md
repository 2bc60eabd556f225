# Live invitations were called "not printed"

A model that wrote none of the code found it on the real programs. One `invite` as root left `next-serial` unreadable. `list` then called live invitations "not printed".
`invite` advised `--from`, replaced the sound file, and printed a serial again.

## Cause

`list` dropped the read's error, and `invite` took any error for a lost file.

## Fix

Without the file, `list` calls no invitation "not printed", and says why. `invite` refuses an unreadable file, even with `--from`. Making `list` fail was rejected, since `cancel` shares its code, and must work.

Reading found the same mistake elsewhere, and it is mended there too:

- An unreadable list of stocks, door's card or `federation.toml` was replaced.
- A door passed over invitations that the disk failed to read, and erased them. A disk that was away for a moment could cost a whole stock.
- A door whose lock was deleted went on giving invitations, and a desk went on saving notes, beside any second one.

## Cost

A bad sector in a stock holds up the rest of that stock. The door goes on with other stocks, and warns.

## Test

`TestANewsroomsUnreadableFilesAreNeitherGuessedNorReplaced`, `TestPrepareReplacesNoFileThatItCannotRead`, `TestInvitationsThatCannotBeReadAreNotPassedOver`,
`TestADoorWhoseLockIsGoneGivesNothing` and `TestNoNoteIsConfirmedInAFolderThatIsGone`.
