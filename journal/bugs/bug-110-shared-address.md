# An attacker who shares a reader's address can still hinder that reader

This bug is open. One of its three cases is mended, and the other two have no fix at the port.

## How it showed

It was left open by bugs [21](bug-21-unread-replies.md) and [22](bug-22-web-overload.md), which the review of b1f8cdc found. Behind a proxy or Tor, an attacker can have a reader's address. It could:

1. Cut off the reader's download of a round's JSON, by leaving other replies unread.
2. Evict the reader's connection, by opening 2,000 more between two of its reads.
3. Fill the reader's turn with requests of the same kind, so that it gets status 503.

## Cause

A port has bounded room, and tells readers apart only by their addresses. Those who share one compete for the same room.

## Fix

The first is mended by [bug 109](bug-109-large-rounds.md): no form of a round needs room that others hold. A page or the feed still does.

## Why the others have no fix

Readers have no keys, and nothing about them is kept. So an attacker can do on each connection exactly what the reader does, from the same address.
The port then has 2,001 connections that are alike, and room for 2,000. Whatever rule picks one, the attacker can arrange that it picks the reader.
If it drops the oldest or the idlest, the attacker comes later. If it refuses the newest, the attacker comes first. If it draws lots, the attacker comes again and again.

The same holds for turns. In the test, 51 requests are alike and ten can be served in time. Serving the newest first would pass that test, and fail one whose flood comes after the reader.

A reader's remedy is another address, or another server or mirror. `read` asks the other servers by itself.

## Cost

Only that of [bug 109](bug-109-large-rounds.md#cost).

## Test

`TestAnAttackerKeepsNoRoundFromAReaderAtItsOwnAddress`. Its case `unread replies` has lost its mark. `connections` and `turns` are marked `shared-address`.
