# `status` said "All is well" of a server that listened on another port than it announced

## How it showed

A tester suspected it by reading, and the test below showed it. Such a server said `serving` and "All is well", though no client could reach it.

## Cause

Nothing compared the two ports.

## Fix

`status` gives advice if the ports for clients differ, and no client is connected. A connected client shows that the port is forwarded.
The web port is not compared, because it is often behind a proxy. Nor is the peers' port.

## Cost

An operator who forwards that port sees the advice while the server has no client. `status --json` has two more fields.

## Test

Three rows in the table of advice, in `internal/ops/operator/operator_test.go`.
