# Settings that could not work were accepted, or badly explained

## How it showed

A slip in `server.toml` got no line number. Port 74040 got "stop what is using it". `init` signed a card for `--host 0.0.0.0`.
So did their kin: two ports alike, port 0, a route without a port, an address of another machine, `192.168.1.300`, and such hosts in `--url` and `[https]`.
`server.toml` and `withheld.toml` were refused if Windows had saved them with a byte-order mark.

## Cause

Addresses were checked only for their shape, and each file had its own call of the decoder.

## Fix

`internal/sys/tomlfile` decodes both files, and quotes the line at fault. `internal/sys/hostname` is the one rule for a host. Each port is looked up as the listener would, so `:https` still works.
The federation's own decoder was not shared, because it reads keys, and must quote nothing.

## Cost

A server with a route that could never work used to start, and now does not. The test of the upgrade's fence gave four listeners one port, and now gives them four.

## Test

`TestEachSlipInTheSettingsIsNamed`, `TestSettingsAreReadAsWindowsSavesThem`, `TestAListThatWasEditedByHand`, `TestInitSignsOnlyAnAddressThatCanBeReached` and `TestAnAddressOfAnotherMachineIsNotCalledBusy`.
