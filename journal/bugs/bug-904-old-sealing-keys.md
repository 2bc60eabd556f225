# An earlier era's sealing keys could be used again

## How it showed

A model that wrote none of the code found it by reading. It was not tried on real servers.

## Cause

Each era counts its keys from 1, and a key's file was named by that number alone. An old `data/keys`, unpacked over a later era, so supplied the key for a number that was still to come. Whoever had the backup could open what clients sealed to it.

## Fix

After the founding era, a file's name has its era too. Keys of another era are shredded at a start.

## Cost

None. An upgrade begins a new era, so no key of an earlier program needs a new name.

## Test

`TestAKeyFromAnEarlierErasBackupIsNotUsedAgain` fails when names have no era.
