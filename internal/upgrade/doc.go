// Package upgrade takes a server over from commit 77fa7de7 (lanternwall/5) or cd2b45a (lanternwall/4). It is the only
// package that knows those programs' bytes, and it spells them out, so that the live code is free to change.
//
// The rules change only between eras, so no old block is replayed and no old round is finished:
//
//  1. The operator puts up a [Fence], and casts the [Vote] for an ordinary change of rules.
//  2. The old program publishes its era's last rounds, and saves the succession. It then exits at the fence.
//     Any five voters include three honest ones, and the other four cannot run the new era without them.
//  3. This program calls [TakeOver], and begins that era from its [EraSnapshot].
//
// See journal/upgrading.md.
package upgrade
