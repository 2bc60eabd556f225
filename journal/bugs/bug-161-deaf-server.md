# All seven said "All is well" while nobody could connect to server 1

## How it showed

A tester of the operator's tools found it, with real programs. Server 1 had a wrong address, after a slip in `federation move` or a restored backup.
Every server listed every other as `ok`. Two more were stopped, which seemed safe, and the bulletin halted.

## Cause

`status` looked only at the log's links, which the lower-numbered server dials. It also compared the listening port with the address that was announced at the start, and not the newest.

## Fix

Servers already ask each other for a report in every period. A peer that is connected, and fails to answer three in a row, is now named and counts as faulty. Its gauge `peer_connected` is 0.
A server that three connected peers have not asked for four periods says that they do not get through.

## Cost

A server that is too busy to answer for three periods is named in the same way. Only the peers' port is tested, and not the clients'.

## Test

`TestStatusNamesAServerThatNobodyCanConnectTo`.
