# What became of each bug

**Of 250 bugs that were open at 77fa7de7 or found since, 199 are mended.** The rest are named below. [The known issues](../docs/known-issues.md) say what each means for a user.

| | mended | tried and failed | shown to have no fix | not reached | all |
| --- | ---: | ---: | ---: | ---: | ---: |
| known at 77fa7de7 | 20 | 9 | 9 | 11 | 49 |
| found in 77fa7de7 by its testers | 51 | 1 | 0 | 0 | 52 |
| found since | 128 | 10 | 3 | 8 | 149 |
| **all** | 199 | 20 | 12 | 19 | 250 |

The last group is counted by [files](bugs/README.md), and by the named cases that a fix left. A file can hold several small bugs, and some are bugs of tests, or of an earlier fix.
"Mended" means the case that showed the bug. Some files end with a narrower case that is left.

## Tried and failed

Most of these are narrower than they were.

| bug | known or found | note |
| --- | --- | --- |
| [`growing-crowd`](bugs/bug-225-growing-crowd.md) | before | Bounded at 20 missed rounds |
| [`unnoticed-loss`](bugs/bug-212-unnoticed-loss.md) | before | One broken link is mended, and two are not |
| [`kept-out`](bugs/bug-30-kept-out.md) | before | Narrowed by a head start |
| [`broken-link`](bugs/bug-211-broken-link.md) | before | Mended for a member at one liar |
| [`short-of-cpu`](bugs/bug-660-short-of-cpu.md) | before | Such servers now publish some rounds |
| [`long-silence`](bugs/bug-105-short-silence.md) | before | It aborts no round with factored tables. Its cause is unknown, and it has no marked test |
| [`short-period`](bugs/bug-106-short-period.md) | before | Such periods are refused |
| [floods of posts](fast-widening.md) | before | Eased. They still make a round late, and [cannot be blamed](bugs/bug-35-whole-jam.md#why-the-jammers-are-not-searched-for) |
| [traces on a device](bugs/bug-958-old-outboxes.md) | before | Old outboxes are mended. The browser's records and its AES were not reached |
| [`fence-lost-in-a-move`](bugs/bug-992-fence-lost-in-a-move.md) | by its testers | On paper. No fence can do it, and nobody has tried to take over an era with blocks |
| [`feigned-queue`](bugs/bug-1030-feigned-queue.md) | since | Members must now really fill a port |
| [`unseen-queue`](bugs/bug-780-overloaded-fronts.md) | since | Slower queues are seen |
| [`thin-after-restart`](bugs/bug-894-thin-after-restart.md) | since | One cause is mended. Clients who still wait for a connection are not |
| [`slow-close`](bugs/bug-1261-slow-close.md) | since | Every shorter wait named an honest server |
| [`dealing-burst`](bugs/bug-1260-dealing-burst.md) | since | Eased |
| [`wait-after-restart`](bugs/bug-1209-wait-after-restart.md) | since | On paper. Each design could fork |
| [`web-memory`](bugs/bug-1247-web-memory-again.md) | since |  |
| [`crashed-extension`](bugs/bug-1225-crashed-extension.md) | since |  |
| [clients that are stranded](bugs/bug-1120-surge-starved-its-clients.md) | since | A part of `short-period` |
| [a liar's rosters](bugs/bug-721-batchless-rosters.md) | since | Bounded in the ledger, and not in the log |

## Shown to have no fix

Each link leads to the argument.

| bug | known or found | note |
| --- | --- | --- |
| [rolled-back machines](bugs/bug-02-second-history.md) | before |  |
| [the operator's word](bugs/bug-300-start-by-timer.md) | before | On old data it forks, and [no server can tell](bugs/bug-04-lost-votes.md#what-stays-open) whether a lost vote was cast |
| [wait at a start](bugs/bug-55-late-after-power-cut.md) | before | After a power cut. For a plain restart, see `wait-after-restart` |
| [the word is refused](bugs/bug-1206-losses-without-a-fix.md) | before |  |
| [a withheld post returns](bugs/bug-1206-losses-without-a-fix.md) | before | `restored-withholding` |
| [a backup undoes a Cancel](bugs/bug-960-undone-cancel.md) | before | `undone-cancel` |
| [`slow-clients`, and other thin rounds](bugs/bug-103-thin-by-steps.md) | before |  |
| [members cancel or delay](thinning.md#members-who-leave-together) | before | For the delay, see `slow-close` |
| [`shared-address`](bugs/bug-110-shared-address.md) | before |  |
| [`set-back-asleep`](bugs/bug-1221-set-back-asleep.md) | since | In a browser. It is mended on Linux, and other systems were not tried |
| [`fast-at-writing`](bugs/bug-1051-clock-stood-still.md) | since | What that fix left |
| [`all-moved`](bugs/bug-1054-lost-movers.md) | since | What the fix of `lost-movers` left |

## Not reached

No fix was built for these after 77fa7de7.

| bug | known or found | note |
| --- | --- | --- |
| [unrecovered factored post](bugs/bug-1375-unrecovered-post.md) | before | `unrecovered-post` |
| [hostile connections](bugs/bug-1370-full-seats.md) | before | `full-seats` |
| [stuck round](bugs/bug-1372-stuck-round.md) | before | `stuck-round` |
| [stale edges](bugs/bug-49-serving-after-partition.md) | before | It has no marked test |
| [void](bugs/bug-13-voided-post.md) | before | Takes two liars, the network and three misled operators |
| [both sides of a fork](bugs/bug-12-forked-coin.md) | before | Takes three faults |
| [many lost disks](bugs/bug-33-two-disks.md) | before | Takes three or more |
| [a lost server stays out](bugs/bug-310-needed-lost-vote.md) | before | Takes three faults |
| [closed tab](bugs/bug-351-tab-closed-while-saving.md) | before | The post was not yet confirmed |
| [unsalted posts](bugs/bug-337-salt.md) | before | Takes a seizure, and a post from cd2b45a's outbox or an older one |
| [marks and pastes](bugs/bug-361-invisible-marks.md) | before | The author is told how many marks stay. For pastes, see [360](bugs/bug-360-pasted-lines.md) |
| [`slow-link`](bugs/bug-1371-slow-link.md) | since |  |
| [`lost-roots`](bugs/bug-1373-lost-roots.md) | since |  |
| [`first-key`](bugs/bug-1376-first-key.md) | since |  |
| [an enrolment is denied for a moment](bugs/bug-1011-three-tests-raced.md) | since | Its three tests are mended. It has no marked test |
| [`old-log-uncompared`](bugs/bug-1208-file-copied-in.md) | since | What that fix left |
| [`copy-found-again`](bugs/bug-1050-copy-found-again.md) | since | What that fix left |
| [`retired-front`](bugs/bug-1304-retired-front.md) | since | Its fix changes the protocol |
| [`damaged-withheld`](bugs/bug-1346-flip-costs-last-copy.md) | since | What that fix left |

## Mended

| | bugs |
| --- | --- |
| known at 77fa7de7 | [`whole-overfill`](rescue.md), [`whole-jam`](rescue.md), [timed drawing](bugs/bug-1223-ticks-had-the-posts.md), [a step signed twice](bugs/bug-1200-step-below-the-mark.md), [copies starve a post](bugs/bug-955-copies-starve-a-post.md), [void after a restart](bugs/bug-1202-void-after-a-restart.md), [vanished `before`](bugs/bug-1206-losses-without-a-fix.md), [unchecked erasure](bugs/bug-905-unchecked-erasure.md), [last copy of a text](bugs/bug-1203-hidden-last-copy.md), [`large-catch-up`](bugs/bug-560-large-catch-up.md), [`entry-burst`](batches.md), [`slow-recovery`](bugs/bug-660-short-of-cpu.md), [replayed herald](bugs/bug-959-replayed-herald.md), [`copies-beside-absent`](thinning.md), [`imitated-round`](bugs/bug-301-imitated-round.md), [`era-gap`](bugs/bug-1240-era-gap.md), [`blocked-port`](bugs/bug-620-blocked-port.md), [`lost-movers`](bugs/bug-1054-lost-movers.md), [`many-handshakes`](bugs/bug-1390-climbing-back.md), [shares asked again](bugs/bug-1374-repeated-shares.md) |
| found in 77fa7de7 by its testers | [`pause-deadlock`](bugs/bug-900-engine-stop.md), [`half-open-lockout`](bugs/bug-901-dead-connections.md), [`fork-across-era`](bugs/bug-902-fork-across-era.md), [`lost-disk-at-new-era`](bugs/bug-906-lost-at-new-era.md), [`init-then-restore`](bugs/bug-903-permit-for-any-key.md), [`unreadable-apart`](bugs/bug-920-unreadable-apart.md), [`unreadable-record`](bugs/bug-921-unreadable-record.md), [`torn-copy-stays`](bugs/bug-924-torn-copy-stays.md), [`withhold-leaves-record`](bugs/bug-923-withhold-leaves-record.md), [`unreadable-serial`](bugs/bug-925-unreadable-serial.md), [`hole-in-moved-archive`](bugs/bug-929-unchecked-archive.md), [`mirror-word-over-damage`](bugs/bug-929-unchecked-archive.md), [`last-copy-after-a-start`](bugs/bug-930-last-copy-after-a-start.md), [`status-of-another-server`](bugs/bug-931-status-of-another-server.md), [`behind-at-a-change`](bugs/bug-932-behind-at-a-change.md), [`archive-moved-while-running`](bugs/bug-922-archive-moved-while-running.md), [`deleted-lock`](bugs/bug-956-deleted-lock.md), [`cleared-site-data`](bugs/bug-974-cleared-site-data.md), [`hard-linked-copy`](bugs/bug-926-hard-linked-copy.md), [`files-replaced`](bugs/bug-855-files-replaced.md), [`newcomer-wait`](bugs/bug-951-newcomer-wait.md), [`crowd-choice-reset`](bugs/bug-971-crowd-choice-reset.md), [`posts-behind-error`](bugs/bug-972-posts-behind-error.md), [`copy-after-a-copy`](bugs/bug-954-copy-after-a-copy.md), [`not-kept-after-longer-period`](bugs/bug-952-missed-by-the-clock.md), [`kept-without-cause`](bugs/bug-952-missed-by-the-clock.md), [`lock-drops-cancel`](bugs/bug-973-lock-drops-cancel.md), [`cancelled-then-too-late`](bugs/bug-975-cancelled-then-too-late.md), [`dash-as-text`](bugs/bug-850-dash-as-text.md), [`cancel-ignores-argument`](bugs/bug-851-cancel-ignores-argument.md), [`empty-passphrase-flag`](bugs/bug-852-empty-flag.md), [`octal-flags`](bugs/bug-853-octal-flags.md), [`passphrase-of-lines`](bugs/bug-854-passphrase-of-lines.md), [`withheld-heading-case`](bugs/bug-927-withheld-heading-case.md), [`mirror-of-moved-data`](bugs/bug-928-mirror-of-moved-data.md), [`withhold-before-upgrade`](bugs/bug-990-withhold-before-upgrade.md), [`too-soon-on-b1f8cdc`](bugs/bug-991-refused-but-changed.md), [`dead-http2`](bugs/bug-856-dead-http2.md), [`stopped-client`](bugs/bug-857-suspended-client.md), [`frozen-catch-up`](bugs/bug-979-frozen-catch-up.md), [`rtl-line-order`](bugs/bug-976-rtl-line-order.md), [`search-hamza`](bugs/bug-977-search-hamza.md), [`proof-of-later-era`](bugs/bug-858-proof-of-later-era.md), [`invitations-used-up`](bugs/bug-859-invitations-used-up.md), [`certificate-unsaved`](bugs/bug-860-certificate-unsaved.md), [`move-keeps-old-url`](bugs/bug-861-move-keeps-old-url.md), [`url-with-path`](bugs/bug-862-url-with-path.md), [`socks-refusal`](bugs/bug-863-socks-refusal.md), [`half-closed-request`](bugs/bug-978-sites-wrong-errors.md), [`behind-replies`](bugs/bug-978-sites-wrong-errors.md), [the drill's liars panic](bugs/bug-1121-liars-that-did-not-lie.md) |
| found since | [510](bugs/bug-510-wait-drawn-again.md), [520](bugs/bug-520-front-page.md), [600](bugs/bug-600-liars-rosters.md), [601](bugs/bug-601-dead-backup.md), [602](bugs/bug-602-lost-roots.md), [610](bugs/bug-610-link-deadline.md), [640](bugs/bug-640-inexact-crowd.md), [641](bugs/bug-641-drill-at-scale.md), [670](bugs/bug-670-late-widening.md), [680](bugs/bug-680-held-by-censors.md), [690](bugs/bug-690-unsettled-repair.md), [720](bugs/bug-720-slow-large-block.md), [740](bugs/bug-740-test-raced-lost-roots.md), [741](bugs/bug-741-first-block-after-a-cut.md), [750](bugs/bug-750-paces-for-rounds.md), [770](bugs/bug-770-upgrade-test-did-not-wait.md), [790](bugs/bug-790-outage-seen-late.md), [800](bugs/bug-800-restored-key.md), [820](bugs/bug-820-repairing-by-the-clock.md), [821](bugs/bug-821-rounds-of-a-seizure.md), [822](bugs/bug-822-copy-in-a-long-round.md), [823](bugs/bug-823-skipped-round.md), [824](bugs/bug-824-words-for-short-rounds.md), [825](bugs/bug-825-visit-after-a-change.md), [830](bugs/bug-830-windows-wait-for-the-log.md), [864](bugs/bug-864-read-misses-a-moved-text.md), [865](bugs/bug-865-stranger-ends-follower.md), [866](bugs/bug-866-header-without-number.md), [867](bugs/bug-867-front-leaks-calls.md), [868](bugs/bug-868-front-bare-502.md), [869](bugs/bug-869-stocks-merged.md), [870](bugs/bug-870-large-quota.md), [871](bugs/bug-871-new-keys-lift-withholding.md), [872](bugs/bug-872-hard-link-stops-server.md), [873](bugs/bug-873-withhold-beside-a-log-file.md), [874](bugs/bug-874-vote-of-another-server.md), [875](bugs/bug-875-slow-disk-holds-post.md), [876](bugs/bug-876-visit-says-servers-have-it.md), [877](bugs/bug-877-visit-clock-set-back.md), [878](bugs/bug-878-visit-false-stall.md), [879](bugs/bug-879-damage-while-running.md), [880](bugs/bug-880-desk-index-flip.md), [881](bugs/bug-881-desk-behind.md), [882](bugs/bug-882-desk-late-text.md), [883](bugs/bug-883-desk-words.md), [885](bugs/bug-885-old-number.md), [886](bugs/bug-886-forgotten-release.md), [887](bugs/bug-887-stopped-extension.md), [888](bugs/bug-888-unseen-fronts.md), [890](bugs/bug-890-adrift-in-a-stall.md), [891](bugs/bug-891-lowered-guards-outlive-draft.md), [892](bugs/bug-892-ousted-client-removes-address.md), [893](bugs/bug-893-short-newcomer-wait.md), [904](bugs/bug-904-old-sealing-keys.md), [950](bugs/bug-950-first-save.md), [953](bugs/bug-953-grace-of-the-old-era.md), [957](bugs/bug-957-released-outbox-damaged.md), [970](bugs/bug-970-two-copies-of-a-post.md), [993](bugs/bug-993-same-number-new-protocol.md), [1010](bugs/bug-1010-line-lost-in-a-stall.md), [1050](bugs/bug-1050-copy-found-again.md), [1051](bugs/bug-1051-clock-stood-still.md), [1052](bugs/bug-1052-lock-before-the-new-key.md), [1053](bugs/bug-1053-post-on-a-removed-client.md), [1055](bugs/bug-1055-desk-dollar.md), [1056](bugs/bug-1056-read-on-a-later-page.md), [1057](bugs/bug-1057-unreadable-outbox.md), [1058](bugs/bug-1058-browser-damaged-changes.md), [1080](bugs/bug-1080-upgrade-erased-a-log.md), [1081](bugs/bug-1081-restored-lifting.md), [1082](bugs/bug-1082-roots-not-overwritten.md), [1083](bugs/bug-1083-qr-replaced-a-file.md), [1084](bugs/bug-1084-failed-withholding.md), [1085](bugs/bug-1085-faulty-peers-unseen.md), [1086](bugs/bug-1086-standby-words.md), [1087](bugs/bug-1087-old-undo.md), [1088](bugs/bug-1088-old-mirror-list.md), [1089](bugs/bug-1089-front-half-closed.md), [1122](bugs/bug-1122-index-replaced-under-a-desk.md), [1123](bugs/bug-1123-damaged-write-ahead-log.md), [1130](bugs/bug-1130-front-removed-in-a-copy.md), [1131](bugs/bug-1131-door-clock-returned.md), [1132](bugs/bug-1132-false-stock.md), [1133](bugs/bug-1133-webhook-said-on.md), [1134](bugs/bug-1134-newcomer-withhold.md), [1201](bugs/bug-1201-later-mark-overwritten.md), [1204](bugs/bug-1204-list-of-another-federation.md), [1205](bugs/bug-1205-serving-before-repairing.md), [1207](bugs/bug-1207-each-call-fails.md), [1208](bugs/bug-1208-file-copied-in.md), [1210](bugs/bug-1210-retired-erased-a-record.md), [1220](bugs/bug-1220-wait-of-another-period.md), [1222](bugs/bug-1222-false-first-number.md), [1224](bugs/bug-1224-second-page-during-lock.md), [1226](bugs/bug-1226-visitor-away-after-wrong-clocks.md), [1241](bugs/bug-1241-succession-saved-nowhere.md), [1242](bugs/bug-1242-too-soon-after-a-move.md), [1243](bugs/bug-1243-front-exited-unlisted.md), [1244](bugs/bug-1244-mirror-patience.md), [1245](bugs/bug-1245-withhold-in-a-copy.md), [1246](bugs/bug-1246-misleading-advice.md), [1248](bugs/bug-1248-init-cut-short.md), [1280](bugs/bug-1280-switching-protocols.md), [1281](bugs/bug-1281-desk-dates-went-back.md), [1282](bugs/bug-1282-early-outage.md), [1283](bugs/bug-1283-dripped-files.md), [1284](bugs/bug-1284-named-servers-that-move.md), [1285](bugs/bug-1285-busy-past-the-deadline.md), [1300](bugs/bug-1300-seated-410.md), [1301](bugs/bug-1301-fronts-after-a-move.md), [1302](bugs/bug-1302-front-without-a-file.md), [1303](bugs/bug-1303-withhold-miscounted.md), [1305](bugs/bug-1305-foreign-list-unseen.md), [1306](bugs/bug-1306-record-of-a-damaged-round.md), [1307](bugs/bug-1307-stale-init-lock.md), [1320](bugs/bug-1320-few-contributions.md), [1321](bugs/bug-1321-held-up-by-an-era.md), [1322](bugs/bug-1322-two-stalls.md), [1340](bugs/bug-1340-failed-write-too-late.md), [1341](bugs/bug-1341-visit-ends-search.md), [1342](bugs/bug-1342-desk-lacks-texts.md), [1343](bugs/bug-1343-door-clock-ahead.md), [1344](bugs/bug-1344-endless-moves.md), [1345](bugs/bug-1345-long-search.md), [1346](bugs/bug-1346-flip-costs-last-copy.md), [1347](bugs/bug-1347-list-not-hidden.md), [1348](bugs/bug-1348-click-moves-cancel.md), [1377](bugs/bug-1377-forgotten-round-cut.md) |

## Sightings and leads

These are not counted above. The testers of 77fa7de7 gave them with no script. [Later leads](repeated-checks.md#at-53e2710c) are with the checks.

| | |
| --- | --- |
| mended | Broken UTF-16 ([850](bugs/bug-850-dash-as-text.md)), a malformed `before` ([978](bugs/bug-978-sites-wrong-errors.md)), a tab that held the lock ([972](bugs/bug-972-posts-behind-error.md)), a slow `newsroom list` ([870](bugs/bug-870-large-quota.md)), "Step 3 of 2" ([863](bugs/bug-863-socks-refusal.md)), forks hidden by read errors ([902](bugs/bug-902-fork-across-era.md)), an early end in `locate` ([920](bugs/bug-920-unreadable-apart.md)), old sealing keys ([904](bugs/bug-904-old-sealing-keys.md)), the wait under a suspension ([951](bugs/bug-951-newcomer-wait.md)), the old era's time to cancel ([953](bugs/bug-953-grace-of-the-old-era.md)), one `read` and a move ([864](bugs/bug-864-read-misses-a-moved-text.md)), a stranger that ends `read --follow` ([865](bugs/bug-865-stranger-ends-follower.md)) |
| no bug, or gone | Stuck replies ([901](bugs/bug-901-dead-connections.md)), rounds missed at a restart ([952](bugs/bug-952-missed-by-the-clock.md)), and a contribution's checksum, since that file is no longer kept |
| only a warning | An old client calls an upgraded outbox damaged |
| not reached | Four aborts while 50,000 joined on crowded cores. A slow `join` beside paused servers. What `withhold` says on a retired server. A restore after `fence-lost-in-a-move`. A sound disk one block behind five marks. `withhold` holding up new rounds. A round of 34 s beside broken links |
