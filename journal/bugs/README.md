# The bugs

A review of commit b1f8cdc found 48 bugs, and numbered them. Higher numbers were found later. A number without a file is unused.
Each file says how the bug showed, its cause, the fix, its cost and its test.
[The known issues](../../docs/known-issues.md) are those that are still open, and [the journal's index](../README.md) has the decisions.

| bug | what happened |
| --- | --- |
| [1](bug-01-restart-fork.md) | A plain restart lost a lock, and two liars then forked the log |
| [2](bug-02-second-history.md) | Servers with empty or old disks signed a second bulletin |
| [3](bug-03-long-height.md) | A restart in a long height deleted a server's votes |
| [4](bug-04-lost-votes.md) | A wiped server voted again on a block that the others could decide alone |
| [5](bug-05-stale-answers.md) | A server answered readers before it had caught up |
| [6](bug-06-old-folder.md) | A client whose folder was restored or copied published a post twice |
| [7](bug-07-folder-damage.md) | Damage to a client's folder went unnoticed |
| [8](bug-08-era-file.md) | One damaged bit in era.toml erased a server's sound keys, seeds and votes |
| [9](bug-09-unsound-reading.md) | `verify` passed an altered file, and `read` passed over a fork |
| [10](bug-10-folder-syncs.md) | Some names were relied on before they were synced |
| [11](bug-11-bisection.md) | Two servers could name a sender while a third was down |
| [12](bug-12-forked-coin.md) | One server on a forked ledger gave two liars every sender of a round |
| [13](bug-13-voided-post.md) | Sending a voided round's post again could name its sender |
| [14](bug-14-retry-round.md) | Whoever timed a record chose the round of a retry |
| [15](bug-15-far-expiry.md) | One server's vote could end `status` and all voting |
| [16](bug-16-key-updates.md) | A liar or a few members could use up a server's processor below the level of messages |
| [17](bug-17-slow-subscriber.md) | A peer that read slowly kept published rounds, and their seeds, in memory |
| [18](bug-18-forward-budget.md) | Colluding members could use up an honest entry's forwards |
| [19](bug-19-herding.md) | One liar had a client demote all five honest servers |
| [20](bug-20-tab-crash.md) | One lying server could crash a browser's tab |
| [21](bug-21-unread-replies.md) | One address could keep rounds from readers, and one liar could then hide a post |
| [22](bug-22-web-overload.md) | One address could shut the API, and odd posts took the site over its budget |
| [23](bug-23-retired-keys.md) | A retired server kept its keys, and said that it had overwritten them |
| [24](bug-24-source-traces.md) | A source left four kinds of trace |
| [25](bug-25-checker-allowances.md) | The drill's checker passed histories that break a promise |
| [26](bug-26-collapse.md) | Servers that were short of CPU collapsed |
| [27](bug-27-thin-round.md) | A round was published with a fraction of its crowd |
| [28](bug-28-keyless-serving.md) | A rebuilt server said `serving` while it could open no submission |
| [29](bug-29-own-offers.md) | A client on a slow line was kept out of every round by its own offers |
| [30](bug-30-kept-out.md) | Two censors kept chosen clients out of a round |
| [31](bug-31-clock-jump.md) | Clocks that were ahead for seconds stopped the bulletin until that time came |
| [32](bug-32-withheld-halt.md) | Withholding a post of the newest round could halt the bulletin |
| [33](bug-33-two-disks.md) | With two sound disks left, the log never came back |
| [34](bug-34-overfill.md) | Members could overfill a factored table, and narrow down a sender |
| [35](bug-35-whole-jam.md) | With whole tables, 861 members stop every post for good |
| [36](bug-36-paused-clock.md) | After its machine was paused, a client said "Connected" and never took part again |
| [37](bug-37-page-after-sleep.md) | After sleep, the page said that Lanternwall had stopped |
| [38](bug-38-sent-shown-waiting.md) | After a restart, a post that had left was shown as waiting |
| [39](bug-39-suspended-unsettled.md) | A suspended or removed member never learned what became of its post |
| [40](bug-40-cancel-blocked.md) | A frozen terminal kept a post from being cancelled, and `post` could wait for ever |
| [41](bug-41-partial-round.md) | A reader's page showed part of a round, and a client said "stalled" for old trouble |
| [42](bug-42-slow-reader.md) | A reader on a slow line failed or hung |
| [43](bug-43-client-stuck.md) | A client leaked sockets, and could be stuck on old addresses or an old key |
| [44](bug-44-damaged-file.md) | One damaged file kept a server down, and a damaged old round was never fetched again |
| [45](bug-45-false-status.md) | `status` said three things that were false |
| [46](bug-46-withheld-record.md) | A withheld text was not overwritten in the unsigned record |
| [47](bug-47-search-case.md) | Search missed some Greek and Turkish words |
| [48](bug-48-vote-void-failure.md) | Two tests failed once at `vote void`, and the error hid its cause |
| [49](bug-49-serving-after-partition.md) | A server said `serving` on old blocks, after a partition |
| [50](bug-50-damaged-vote.md) | A damaged vote passed for a torn end |
| [51](bug-51-versions.md) | Programs with different rules would have disagreed in silence |
| [52](bug-52-head-in-offer.md) | A client sent a head between an offer and its body |
| [53](bug-53-votes-cut-short.md) | A file of votes that was cut short passed for a power cut |
| [54](bug-54-snapshot-of-a-fork.md) | A snapshot of a second history replaced a true ledger |
| [55](bug-55-late-after-power-cut.md) | After a power cut with one server silent, the others are two periods late |
| [58](bug-58-receipt-unsaved.md) | A server that could not write still signed receipts |
| [66](bug-66-hanging-source.md) | One hanging source kept a mirror at 503 |
| [67](bug-67-rebinding.md) | A web page could read the private port through an operator's browser |
| [68](bug-68-kept-failure.md) | One failed read kept a recent round from clients |
| [74](bug-74-shutdown-cancels.md) | A shutdown erased a post that was called `queued` |
| [75](bug-75-mirrors-vouch.md) | Mirrors that named each other called an old round the newest |
| [76](bug-76-last-copy.md) | Rebuilding by the guide lost a text that two servers had never withheld |
| [77](bug-77-withhold-between-eras.md) | `withhold` during a change of era ended the server |
| [78](bug-78-full-disk-between-eras.md) | A disk that was full during a change of era left its operator unable to vote |
| [79](bug-79-review-interrupted.md) | `post --kept` said "nothing was changed" after it had sent a post |
| [80](bug-80-planted-audit.md) | Statements planted before an upgrade could split the ledger |
| [81](bug-81-restored-after-upgrade.md) | A folder restored after the upgrade published its post twice |
| [82](bug-82-deleted-outbox.md) | A deleted outbox was taken for a copied folder |
| [83](bug-83-reader-gap.md) | A reader's page lacked the rounds that it had missed, and named no gap |
| [84](bug-84-withheld-list-cut.md) | A list of withheld posts that was cut short brought posts back |
| [85](bug-85-fuller-copy.md) | A reader kept a notice after it had a fuller copy of the round |
| [86](bug-86-live-page.md) | An open page called old rounds the newest while its server was behind |
| [87](bug-87-mirror-moves.md) | A mirror forgot the servers that had moved |
| [88](bug-88-other-port.md) | `status` said "All is well" of a server that listened on another port than it announced |
| [89](bug-89-vote-renewal.md) | `vote` implied that voting again renews a vote |
| [90](bug-90-mended-away.md) | A few seconds of read errors made the repair erase sound rounds |
| [93](bug-93-drip-after-outage.md) | One liar that dripped stopped `read` for good after a short outage |
| [94](bug-94-largest-reply.md) | Two unread replies kept a larger one from other addresses |
| [95](bug-95-web-memory.md) | Odd posts and many idle readers together take the web just over its budget |
| [96](bug-96-earlier-mark.md) | After an upgrade, one missing server stopped the other six |
| [97](bug-97-planted-clock-vote.md) | Two liars could keep upgraded ledgers different for ever |
| [99](bug-99-id-on-the-page.md) | The page kept an ID that showed which post was its owner's |
| [100](bug-100-browser-uploads.md) | A flood of requests from a browser's address kept it out of rounds |
| [102](bug-102-lost-forwards.md) | Lost forwards thinned a round for which all seven vouched |
| [103](bug-103-thin-by-steps.md) | One thin round in five kept the rule on fallen crowds from applying |
| [105](bug-105-short-silence.md) | Two obstructing servers aborted a round that had everyone |
| [106](bug-106-short-period.md) | At a period of 5 s, two liars abort rounds |
| [108](bug-108-busy-source.md) | A follower of named sources took a notice while another source was busy |
| [109](bug-109-large-rounds.md) | Very large rounds took the web over its budget |
| [110](bug-110-shared-address.md) | An attacker who shares a reader's address can still hinder that reader |
| [111](bug-111-late-cancel.md) | The page offered a Cancel that could not work |
| [112](bug-112-endless-steps.md) | `post` lost sight of a post that was retried for days |
| [113](bug-113-small-clock-errors.md) | Small errors of a client's clock were not corrected |
| [114](bug-114-kept-answers.md) | `post --kept` dropped the answers after one that failed |
| [115](bug-115-stale-backoff.md) | A round that already lacked a text waited an hour to be mended |
| [119](bug-119-round-of-the-upgrade.md) | A folder restored in the round of the upgrade published its post twice |
| [120](bug-120-early-copy.md) | An early copy of a new outbox published its post twice |
| [121](bug-121-before-first-audit.md) | A folder restored before the first audit published its post twice |
| [127](bug-127-lone-member.md) | Two liars and one member could abort every second round |
| [128](bug-128-late-silence.md) | Client ports that go silent within a round thinned it |
| [129](bug-129-censored-crowd.md) | Two censors beside a server that was down could thin a round |
| [135](bug-135-early-close.md) | Two hostile proposers could move the deadline 4 s earlier |
| [140](bug-140-memory.md) | A server outgrew the 8 GB that the guide asks for |
| [141](bug-141-two-headers.md) | A restart could lose the seeds of a client that sent two headers |
| [142](bug-142-lapsed-budget.md) | Excluded members could get a reader disconnected |
| [143](bug-143-entry-burst.md) | A burst of members at one entry can abort a round |
| [145](bug-145-unaware-server.md) | Two censors could thin a round beside a server that did not know that it missed uploads |
| [150](bug-150-copies-in-turn.md) | Two copies of a folder published a post in two rounds in a row |
| [151](bug-151-dead-feed.md) | A round waited for a dead connection behind a proxy |
| [152](bug-152-lapsed-votes.md) | Votes that had lapsed counted again when the time was set back |
| [153](bug-153-founding-race.md) | A founding could leave two honest servers out of its first rounds |
| [155](bug-155-forgotten-rounds.md) | A start overwrote sound rounds that it could not find or read |
| [156](bug-156-cancel-offline.md) | A post that was cancelled without a line was published |
| [157](bug-157-unwritten-rounds.md) | A reader's page lacked rounds that were never written, and named no gap |
| [158](bug-158-foreign-404.md) | A proxy's own 404 passed for an empty bulletin |
| [159](bug-159-silent-front-page.md) | An open front page called old rounds the newest while its server was silent |
| [160](bug-160-erased-neighbours.md) | Erasing one round during read errors erased the rest of the archive |
| [161](bug-161-deaf-server.md) | All seven said "All is well" while nobody could connect to server 1 |
| [162](bug-162-list-between-eras.md) | A damaged list of withheld posts went unreported, and stopped the server at a change of era |
| [163](bug-163-rival-motions.md) | `vote` promised a week to votes that another motion can end |
| [164](bug-164-dropped-searches.md) | One server could hide posts from a reader who came back |
| [165](bug-165-stale-notice.md) | An open page kept a notice after its client had the text |
| [166](bug-166-damaged-leaf.md) | One flipped bit made an honest server vote a false verdict |
| [167](bug-167-unopened-mark.md) | A mark that could not be opened was taken for damaged |
| [170](bug-170-moved-past-each-other.md) | A server that moved from an old backup never came back |
| [171](bug-171-move-drops-archive.md) | Moving by the guide destroyed the last copy of a text |
| [172](bug-172-waiting-for-full-disk.md) | A rebuilt server waited eight periods for a peer with a full disk |
| [175](bug-175-erased-unread.md) | Withholding one post during read errors erased the other texts of its round |
| [176](bug-176-cancelled-copy.md) | A restored folder said that a published post would never be published |
| [177](bug-177-lost-page.md) | A damaged file of a reader's posts left a hole that the page did not name |
| [178](bug-178-broken-character.md) | `verify` accepted a round whose text had been altered to a broken character |
| [179](bug-179-older-identity.md) | Putting back an older `identity` file forgot the proxy |
| [180](bug-180-copies-beside-absent.md) | Two liars beside an absent server could publish a copied folder's post twice |
| [181](bug-181-one-lost-push.md) | One lost forward let two liars and a member have a round given up |
| [182](bug-182-admitted-ahead.md) | One liar could publish a copied folder's post twice |
| [185](bug-185-no-files-between-eras.md) | A server that ran out of open files during a change of era exited |
| [186](bug-186-opener-chose-short-period.md) | A dishonest opener could found a federation with too short a period |
| [190](bug-190-trail-of-another-era.md) | An earlier era's trail stopped an honest server as forked |
| [195](bug-195-unnamed-header.md) | A copy that did not know its last header published a post twice |
| [196](bug-196-erased-aside.md) | A change of era erased a ledger that was set aside |
| [197](bug-197-copies-beside-absent.md) | Liars beside absent servers can get two copies admitted in turn |
| [200](bug-200-silence-after-outage.md) | Silent client ports thin the round after an outage |
| [205](bug-205-index-and-round.md) | A lost index and one damaged round cost the texts of all later rounds |
| [206](bug-206-unknown-gaps.md) | A round that was unreadable at a start never asked for its missing texts |
| [207](bug-207-withheld-from-memory.md) | A post that was withheld during read errors could still be sent from memory |
| [208](bug-208-advice-to-give-up.md) | A server that could not read its archive advised giving it up |
| [209](bug-209-short-index-unread.md) | A read error at a start gave up the rounds beyond a short index |
| [210](bug-210-forgotten-admissions.md) | A restart let liars publish a copied folder's post twice |
| [211](bug-211-broken-link.md) | A link that stays broken lets two liars and a member have a round given up |
| [212](bug-212-unnoticed-loss.md) | Two censors can thin a round if forwards are lost and too few servers notice |
| [215](bug-215-cpu-without-files.md) | A process with no files left misread its CPU time |
| [220](bug-220-archive-of-a-later-era.md) | A start with an old federation file overwrote the rounds of later eras |
| [221](bug-221-cancel-in-a-restored-folder.md) | A restored folder promised too much before it had reached the servers |
| [222](bug-222-requests-at-a-change-of-era.md) | `join` and `newsroom cancel` failed at a change of era |
| [223](bug-223-split-votes-at-an-upgrade.md) | An upgrade could split the votes on a thin round |
| [224](bug-224-slow-clock-named-absent.md) | A pause and a slow clock got an honest server named as absent |
| [225](bug-225-growing-crowd.md) | A crowd that grows slowly points to the sender of an old post |
| [226](bug-226-seized-key.md) | A seized key can prove who sent a voided post again |
| [240](bug-240-damaged-index-entry.md) | A damaged index entry cost the last copy of a text |
| [241](bug-241-mirror-without-a-text.md) | A mirror said that it had every round while it lacked a text |
| [242](bug-242-replacing-lost-a-text.md) | Replacing a server by the guide lost the last copy of a text |
| [243](bug-243-disk-error-between-eras.md) | A passing disk error at a change of era ended the server |
| [244](bug-244-withhold-advised-deleting.md) | `withhold` advised deleting the archive after a passing disk error |
| [245](bug-245-unread-text-called-erased.md) | `withhold` called a text erased that the disk could not read |
| [250](bug-250-unsaved-looks-safe.md) | The page stopped saying "Saving…" before a post was saved |
| [251](bug-251-cancel-after-sleep.md) | A post that was cancelled just after a sleep was published |
| [252](bug-252-cancel-on-a-full-disk.md) | On a full disk, `post --cancel` said that no post was waiting |
| [253](bug-253-clock-set-back.md) | Putting wrong clocks right could stop the log for as long as they had been wrong |
| [254](bug-254-clock-and-certificate.md) | Over HTTPS, a wrong clock kept a client out for good |
| [255](bug-255-proxy-page.md) | An open front page took a proxy's page for news |
| [256](bug-256-clock-set-forward.md) | Setting the servers' clocks forward published a thin round |
| [257](bug-257-moves-after-an-outage.md) | A reader lost servers that moved within ten minutes of an outage |
| [258](bug-258-audited-at-shutdown.md) | A server that was stopping could audit a round that repeats a post |
| [259](bug-259-restored-folder-test.md) | A test took a recognised post for a repeated one |
| [260](bug-260-false-fork-after-an-upgrade.md) | A server that was away over an upgrade stopped for a second history that did not exist |
| [265](bug-265-rounds-after-a-rotted-one.md) | Withholding one post erased the sound rounds before it |
| [266](bug-266-unread-recent-file.md) | One read error at a start erased a reader's kept posts |
| [267](bug-267-mirror-after-sleep.md) | After its machine slept, a mirror called a published round unpublished |
| [268](bug-268-searches-after-a-restart.md) | A restart left a reader with notices for good |
| [269](bug-269-log-of-an-earlier-era.md) | An earlier era's copy of `data/` kept a server from starting |
| [273](bug-273-second-clock-step.md) | A second step of the servers' clocks published thin rounds |
| [274](bug-274-contribution-as-copy.md) | One liar's contribution could have a round given up after a restart |
| [278](bug-278-moves-during-outage.md) | A reader lost servers that moved during an outage |
| [283](bug-283-failed-sync-taken-for-saved.md) | A round whose sync had failed was taken for saved |
| [284](bug-284-erased-only-in-the-cache.md) | `withhold` called a text erased that only the cache had lost |
| [285](bug-285-lost-votes-forgotten-at-an-era.md) | A disk error at a change of era made a server forget that it had lost votes |
| [286](bug-286-index-read-twice.md) | An index that came back could have a sound round overwritten |
| [287](bug-287-stale-vote.md) | After a short pause, `vote` said that there was nothing to vote on |
| [292](bug-292-erasing-through-a-link.md) | A change of era emptied the folder that a linked log was in |
| [293](bug-293-stale-vote-called-cast.md) | After a short pause, `vote` said that a vote was cast, and sent none |
| [296](bug-296-reply-from-a-page-that-left.md) | A browser test failed when its page left before replying |
| [300](bug-300-start-by-timer.md) | A timer let old disks begin a second bulletin |
| [301](bug-301-imitated-round.md) | An imitated round could refuse a start |
| [310](bug-310-needed-lost-vote.md) | A needed server contradicted a vote that it had lost |
| [315](bug-315-ask-after-the-question.md) | A server that was paused denied a published round |
| [316](bug-316-admissions-checksum.md) | A damaged `before` file could let a post come out twice |
| [317](bug-317-kill-after-failed-sync.md) | A kill just after a failed sync left lost bytes in the cache |
| [318](bug-318-failed-overwrite.md) | A retired server said "overwritten" after the overwriting had failed |
| [325](bug-325-restored-withholding.md) | A restored server served a post that it had withheld |
| [326](bug-326-withheld-list-and-feed.md) | A withheld post came back through a broken link, and stayed in feed readers |
| [327](bug-327-hundred-gaps.md) | "All is well" looked at only 100 gaps |
| [328](bug-328-whole-overfill.md) | Whole tables: overfilling counts waiting posts, and founders were not told |
| [335](bug-335-lost-changes.md) | A cancelled post came out after `changes` was deleted |
| [336](bug-336-time-to-cancel.md) | Closing the tab undid a Cancel, and the post left at once |
| [337](bug-337-salt.md) | A salt keeps a seized key from proving who sent a post |
| [338](bug-338-missed-rounds.md) | A post is kept once its client has missed 20 rounds |
| [339](bug-339-nothing-had-left.md) | Offline, the client said "Connected", and then that the post had left |
| [340](bug-340-converted-outbox.md) | After an upgrade, a post was blamed on a copy that did not exist |
| [350](bug-350-timed-drawing.md) | An entry could time the page's drawing |
| [351](bug-351-tab-closed-while-saving.md) | Closing the tab lost a post without a word |
| [352](bug-352-marks-on-the-page.md) | The page published invisible marks |
| [353](bug-353-frozen-page.md) | A page that had been frozen showed a hole without naming it |
| [354](bug-354-browser-cannot-join.md) | A browser that could not join blamed the connection |
| [360](bug-360-pasted-lines.md) | A paste at a prompt was cut at its first line |
| [361](bug-361-invisible-marks.md) | Marks that nobody sees were published |
| [362](bug-362-text-as-bytes.md) | Searches and passphrases compared bytes |
| [363](bug-363-proxy-ignored.md) | A proxy setting could be passed over |
| [364](bug-364-saved-and-pasted-input.md) | Files and invitations were not read as people save and paste them |
| [365](bug-365-linked-identity.md) | Locking a folder left the key at a link's target |
| [366](bug-366-retry-after.md) | A reader ignored Retry-After |
| [380](bug-380-blocked-log.md) | A log that nobody read froze a server |
| [381](bug-381-settings-errors.md) | Settings that could not work were accepted, or badly explained |
| [382](bug-382-acme-rate-limit.md) | An authority's refusal was sat out in silence |
| [383](bug-383-browsers-rules.md) | The site overlooked two rules of browsers |
| [384](bug-384-front-page-in-a-stall.md) | In a stall the front page was an error |
| [385](bug-385-web-budget.md) | A full web port had no budget, and its tests had stopped measuring posts |
| [386](bug-386-unlisted-bugs.md) | Five open bugs were missing from the known issues |
| [387](bug-387-https-test-race.md) | The test of HTTPS raced the federation's first open round |
| [400](bug-400-word-and-archive.md) | A waiting server refused the true newest round |
| [510](bug-510-wait-drawn-again.md) | A reload drew the newcomer's wait again |
| [520](bug-520-front-page.md) | A poster could choose the front page |
| [560](bug-560-large-catch-up.md) | A very large round could never be fetched |
| [600](bug-600-liars-rosters.md) | One liar's roster could stop every close |
| [601](bug-601-dead-backup.md) | Two censors beside a dead server kept a starting client out |
| [602](bug-602-lost-roots.md) | Dealings end when roots are lost, and only then |
| [610](bug-610-link-deadline.md) | A front's link broke every 30 s |
| [620](bug-620-blocked-port.md) | Nobody noticed a blocked port for clients |
| [640](bug-640-inexact-crowd.md) | The checker excused clients that had taken part |
| [641](bug-641-drill-at-scale.md) | The drill could not make the load of 200,000 clients |
| [660](bug-660-short-of-cpu.md) | Servers with half of their CPU published nothing |
| [670](bug-670-late-widening.md) | A flood's round came out after 32 s |
| [680](bug-680-held-by-censors.md) | A client that holds on to three servers can be kept out of a round |
| [690](bug-690-unsettled-repair.md) | A server that had lost very many roots never said so |
| [720](bug-720-slow-large-block.md) | A large block that came slowly held up the log for minutes |
| [721](bug-721-batchless-rosters.md) | A liar's rosters grew with the members, and not with the crowd |
| [740](bug-740-test-raced-lost-roots.md) | A test raced the servers' word that roots are lost |
| [741](bug-741-first-block-after-a-cut.md) | The first block after a power cut took up to five attempts |
| [750, 751](bug-750-paces-for-rounds.md) | With long rounds, a disk kept the roots of ten published rounds, and a front's certificate lasted 120 |
| [770](bug-770-upgrade-test-did-not-wait.md) | The test of an upgrade did not wait for a post that had to go again |
| [780, 781](bug-780-overloaded-fronts.md) | Overloaded fronts thinned rounds, and dropped the handshakes that they had paid for (partly open) |
| [820](bug-820-repairing-by-the-clock.md) | A rebuilt server called itself well while its old passes could still count |
| [821](bug-821-rounds-of-a-seizure.md) | Founders were told that a seizure opens one long round, where it opens four |
| [822](bug-822-copy-in-a-long-round.md) | A client with a lost outbox or a restored folder waited for receipts all day |
| [823](bug-823-skipped-round.md) | One lying entry could keep a visitor out of a long round |
| [824](bug-824-words-for-short-rounds.md) | The command line gave the waits of short rounds at every period |
| [825](bug-825-visit-after-a-change.md) | The first visit after a change of era was slow, and could leave no time to cancel |
| [830, 831](bug-830-windows-wait-for-the-log.md) | Beside a faulty server, each window of a widening waited for the log. A slow peer was dialled again at every slice |
| [790](bug-790-outage-seen-late.md) | A round could act on a block before the outage that it ended was counted |
| [800](bug-800-restored-key.md) | A server that was rebuilt and then restored is a hidden fault for a long round |
| [850](bug-850-dash-as-text.md) | `post -` published a dash, and lost the text |
| [851](bug-851-cancel-ignores-argument.md) | `post --cancel TEXT` erased every waiting post |
| [852](bug-852-empty-flag.md) | An empty `--passphrase-file` made an unlocked folder |
| [853](bug-853-octal-flags.md) | `--min-crowd 0100` gave 64 |
| [854](bug-854-passphrase-of-lines.md) | A passphrase was accepted that could never be typed |
| [855](bug-855-files-replaced.md) | `init` and `mirror` overwrote files that they had not made |
| [856](bug-856-dead-http2.md) | Readers and mirrors kept using a dead connection |
| [857](bug-857-suspended-client.md) | `post` hung while the client was suspended |
| [858](bug-858-proof-of-later-era.md) | `verify` called a true proof false |
| [859](bug-859-invitations-used-up.md) | A failed write used up invitations in silence |
| [860](bug-860-certificate-unsaved.md) | A certificate that could not be saved was never saved |
| [861](bug-861-move-keeps-old-url.md) | A move left the bulletin at the old name |
| [862](bug-862-url-with-path.md) | A URL with a path gave links that led nowhere |
| [863](bug-863-socks-refusal.md) | A refused proxy password was blamed on the network |
| [864](bug-864-read-misses-a-moved-text.md) | One `read` could miss a text that only a moved server had |
| [865](bug-865-stranger-ends-follower.md) | In an outage, one server could end `read --follow` |
| [866](bug-866-header-without-number.md) | A client that had just enrolled could make a header with no number |
| [867](bug-867-front-leaks-calls.md) | After six pauses of its server, a front answered no reader |
| [868](bug-868-front-bare-502.md) | A front answered with an empty 502 |
| [869](bug-869-stocks-merged.md) | `newsroom list` showed two doors' stocks as one |
| [870](bug-870-large-quota.md) | `newsroom list` always failed for a quota of millions |
| [871](bug-871-new-keys-lift-withholding.md) | The steps for a leaked key brought withheld posts back |
| [872](bug-872-hard-link-stops-server.md) | A linked copy of the archive could stop a server |
| [873](bug-873-withhold-beside-a-log-file.md) | A mirror could not withhold beside a file called `log` |
| [874](bug-874-vote-of-another-server.md) | `vote` said "Voted" for a server that was stopped |
| [875](bug-875-slow-disk-holds-post.md) | On a slow disk, a post never left |
| [876](bug-876-visit-says-servers-have-it.md) | The page could say that the servers had a post which they never had |
| [877](bug-877-visit-clock-set-back.md) | A clock that was set back kept a visitor away |
| [878](bug-878-visit-false-stall.md) | A late visitor said that the federation was stalled |
| [879](bug-879-damage-while-running.md) | A damaged outbox under a running client lost its posts |
| [880](bug-880-desk-index-flip.md) | A flipped bit in the desk's index hid a post |
| [881](bug-881-desk-behind.md) | A desk that was behind did not say so |
| [882](bug-882-desk-late-text.md) | A text that reached the desk late was never new |
| [883](bug-883-desk-words.md) | The desk missed some words as they were written |
| [885](bug-885-old-number.md) | A returning member makes its header with its old number |
| [886](bug-886-forgotten-release.md) | "Send it again" was forgotten if the tab closed within a minute |
| [887](bug-887-stopped-extension.md) | Lock left an extension's client stopped if its window closed |
| [888](bug-888-unseen-fronts.md) | Status says "All is well" beside two peers whose fronts have failed |
| [890](bug-890-adrift-in-a-stall.md) | A client that was adrift was not told of its post during a stall |
| [891](bug-891-lowered-guards-outlive-draft.md) | Guards that were lowered for one draft stayed off for the next |
| [892](bug-892-ousted-client-removes-address.md) | A client that had lost its folder removed its successor's address |
| [893](bug-893-short-newcomer-wait.md) | A newcomer's wait could be half of what the guide says |
| [894](bug-894-thin-after-restart.md) | Servers that were short of CPU after a restart published a thin round (open) |
| [900](bug-900-engine-stop.md) | After a pause, a server stayed at one height and ignored SIGTERM |
| [901](bug-901-dead-connections.md) | Dead connections locked a server out of its peers |
| [902](bug-902-fork-across-era.md) | A second history that changed era was not noticed, and erased the true one |
| [903](bug-903-permit-for-any-key.md) | A backup, unpacked over a new home, began a second bulletin |
| [904](bug-904-old-sealing-keys.md) | An earlier era's sealing keys could be used again |
| [905](bug-905-unchecked-erasure.md) | Nobody was told when a sealing key could not be overwritten |
| [906](bug-906-lost-at-new-era.md) | A server that lost its data as an era began waited for the word |
| [920](bug-920-unreadable-apart.md) | A file with the wrong owner was replaced by a copy that lacked a text |
| [921](bug-921-unreadable-record.md) | One read error erased a round's record |
| [922](bug-922-archive-moved-while-running.md) | A server went on writing to deleted files |
| [923](bug-923-withhold-leaves-record.md) | `withhold` said "erased here" and left the unsigned record |
| [924](bug-924-torn-copy-stays.md) | A torn copy of a withheld post stayed on the disk |
| [925](bug-925-unreadable-serial.md) | Live invitations were called "not printed" |
| [926](bug-926-hard-linked-copy.md) | `withhold` erased a copy that was made of links |
| [927](bug-927-withheld-heading-case.md) | A capital letter lifted every earlier withholding |
| [928](bug-928-mirror-of-moved-data.md) | A mirror without its list served a withheld post again |
| [929](bug-929-unchecked-archive.md) | "All is well" and "has every round" were said of rounds that nobody had read |
| [930](bug-930-last-copy-after-a-start.md) | After a start, `status` left out a last copy |
| [931](bug-931-status-of-another-server.md) | `status --home` reported on another folder's server |
| [932](bug-932-behind-at-a-change.md) | At a change of era, `status` called every sound peer behind |
| [950](bug-950-first-save.md) | A client was connected before its folder was whole |
| [951](bug-951-newcomer-wait.md) | The newcomer's wait ran out before the client had been in any round |
| [952](bug-952-missed-by-the-clock.md) | Missed rounds were counted by the clock |
| [953](bug-953-grace-of-the-old-era.md) | The time to cancel was two periods of an era that was over |
| [954](bug-954-copy-after-a-copy.md) | A second copy of a folder published a post twice |
| [955](bug-955-copies-starve-a-post.md) | One running copy of a folder starved the posts of the other |
| [956](bug-956-deleted-lock.md) | Two clients ran in one folder, and a queued post vanished |
| [957](bug-957-released-outbox-damaged.md) | The last release's outbox was called damaged |
| [958](bug-958-old-outboxes.md) | Old outboxes opened after a new passphrase |
| [959](bug-959-replayed-herald.md) | An old herald made a client set 86 MB aside |
| [960](bug-960-undone-cancel.md) | A backup undoes a Cancel (a limit) |
| [970](bug-970-two-copies-of-a-post.md) | The page said "Cancelling", and would have closed without asking |
| [971](bug-971-crowd-choice-reset.md) | Going back to mend a typo reset the chosen crowd |
| [972](bug-972-posts-behind-error.md) | A post was published behind an error, with no Cancel |
| [973](bug-973-lock-drops-cancel.md) | After Lock, Cancel and Stay, every Cancel was ignored |
| [974](bug-974-cleared-site-data.md) | A tab said "Waiting" for a post that was saved nowhere |
| [975](bug-975-cancelled-then-too-late.md) | "It will never be published" became "Too late" on a reload |
| [976](bug-976-rtl-line-order.md) | The site showed two lines of Arabic in another order than the preview |
| [977](bug-977-search-hamza.md) | Search missed common Arabic spellings, and some quotation marks |
| [978](bug-978-sites-wrong-errors.md) | The site gave the wrong errors |
| [979](bug-979-frozen-catch-up.md) | After a long break, a reading page answered no button |
| [990](bug-990-withhold-before-upgrade.md) | The new `withhold` locked the old server out |
| [991](bug-991-refused-but-changed.md) | "nothing has been changed" was false |
| [992](bug-992-fence-lost-in-a-move.md) | A voter that moves loses its fence (open) |
| [993](bug-993-same-number-new-protocol.md) | A new protocol had the last release's number |
| [1010](bug-1010-line-lost-in-a-stall.md) | A client that lost its line in a stall blamed the federation |
| [1011](bug-1011-three-tests-raced.md) | Three tests raced the servers |
| [1030](bug-1030-feigned-queue.md) | Members who feign a queue abort any round (open) |
| [1050](bug-1050-copy-found-again.md) | One liar could have a copy found again and again |
| [1051](bug-1051-clock-stood-still.md) | A clock that stood still left missed rounds uncounted |
| [1052](bug-1052-lock-before-the-new-key.md) | `lock` reported success before the outbox had its new key |
| [1053](bug-1053-post-on-a-removed-client.md) | `post` waited for ever on a removed client |
| [1054](bug-1054-lost-movers.md) | A reader lost servers that all moved just after an outage |
| [1055](bug-1055-desk-dollar.md) | The desk found nothing for a search with `$` |
| [1056](bug-1056-read-on-a-later-page.md) | "Mark as read" on a later page cleared posts that no page had shown |
| [1057](bug-1057-unreadable-outbox.md) | A bad sector in a running client's outbox lost its posts |
| [1058](bug-1058-browser-damaged-changes.md) | In a browser, damage to the changes cost every saved post |
| [1080](bug-1080-upgrade-erased-a-log.md) | An upgrade erased a log that might be of another history |
| [1081](bug-1081-restored-lifting.md) | A restored list lifted a mirror's later withholding |
| [1082](bug-1082-roots-not-overwritten.md) | Nobody was told when old roots could not be overwritten |
| [1083](bug-1083-qr-replaced-a-file.md) | `invite --qr` replaced a picture |
| [1084](bug-1084-failed-withholding.md) | A withholding that failed ended a start, and `status` was silent |
| [1085](bug-1085-faulty-peers-unseen.md) | Status said "All is well" beside peers that were not serving |
| [1086](bug-1086-standby-words.md) | A server that stood by gave false reasons |
| [1087](bug-1087-old-undo.md) | An upgrade reversed cd2b45a's last undo |
| [1088](bug-1088-old-mirror-list.md) | The new `withhold` locked a mirror of cd2b45a out |
| [1089](bug-1089-front-half-closed.md) | A front answered 503 to a half-closed request |
| [1120](bug-1120-surge-starved-its-clients.md) | *surge* blamed the servers for clients whose own process stood still |
| [1120](bug-1120-surge-starved-its-clients.md) | Two liars strand clients whose own process is short of CPU (open) |
| [1121](bug-1121-liars-that-did-not-lie.md) | The drill's liars crashed, and one of their floods was refused unread |
| [1122](bug-1122-index-replaced-under-a-desk.md) | `withhold` replaced a running desk's index |
| [1123](bug-1123-damaged-write-ahead-log.md) | A flipped bit in the desk's write-ahead log hid posts |
| [1130](bug-1130-front-removed-in-a-copy.md) | `front remove` in a copy of the home reported success |
| [1131](bug-1131-door-clock-returned.md) | A clock that went back and returned reset the door's daily count |
| [1132](bug-1132-false-stock.md) | `newsroom list` showed a stock that was never written |
| [1133](bug-1133-webhook-said-on.md) | The desk called a failing webhook on |
| [1134](bug-1134-newcomer-withhold.md) | A newcomer's `withhold` failed while its mirror was stopped |
| [1280](bug-1280-switching-protocols.md) | One liar stopped readers and mirrors for good, with a 101 |
| [1200](bug-1200-step-below-the-mark.md) | A server could sign a step twice after two losses in one block |
| [1201](bug-1201-later-mark-overwritten.md) | Old data and an old federation file overwrote a later era's mark |
| [1202](bug-1202-void-after-a-restart.md) | A restart let an operator void a round that was being widened |
| [1203](bug-1203-hidden-last-copy.md) | Two liars could hide a last copy beside two unheard peers |
| [1204](bug-1204-list-of-another-federation.md) | A list of withheld posts erased another federation's posts |
| [1205](bug-1205-serving-before-repairing.md) | A restored server said `serving` for a moment before `repairing` |
| [1206](bug-1206-losses-without-a-fix.md) | Three suspected losses: one is gone, and two have no fix |
| [1207](bug-1207-each-call-fails.md) | A failed read of the log passed for no log, and other finds of failing each call |
| [1281](bug-1281-desk-dates-went-back.md) | After a moment of wrong clocks, a desk's searches by date stayed wrong |
| [1220](bug-1220-wait-of-another-period.md) | A newcomer's wait kept its count when the period changed |
| [1221](bug-1221-set-back-asleep.md) | A clock that was set back during a sleep made a visit late |
| [1222](bug-1222-false-first-number.md) | A liar could give a newcomer a false number |
| [1223](bug-1223-ticks-had-the-posts.md) | Each tick of the page did more work with a post than without |
| [1224](bug-1224-second-page-during-lock.md) | An extension's second page misreported a lock |
| [1225](bug-1225-crashed-extension.md) | Chromium does not start a crashed extension again (open) |
| [1240](bug-1240-era-gap.md) | A change of era showed as an outage |
| [1241](bug-1241-succession-saved-nowhere.md) | A log was erased before its succession was saved |
| [1242](bug-1242-too-soon-after-a-move.md) | Started too soon in a moved home, a server said that it needed no help |
| [1243](bug-1243-front-exited-unlisted.md) | A front exited when its server was restored without `fronts.toml` |
| [1244](bug-1244-mirror-patience.md) | A mirror gave up on its list, and was slow to ask for a text |
| [1245](bug-1245-withhold-in-a-copy.md) | `withhold` in a copy of a home reported success |
| [1246](bug-1246-misleading-advice.md) | `status` misled during a wait, and in a stuck round |
| [1208](bug-1208-file-copied-in.md) | A server that was given a later federation file compared no ledgers (an older program's log is open) |
| [1209](bug-1209-wait-after-restart.md) | Servers wait for their operators after a plain restart (open) |
| [1210](bug-1210-retired-erased-a-record.md) | A server that retired overwrote the last copy of a text |
| [1260](bug-1260-dealing-burst.md) | A burst of dealings slowed the log (open) |
| [1261](bug-1261-slow-close.md) | One liar and one member hold up the close (open) |
| [1247](bug-1247-web-memory-again.md) | A full web port still takes over 100 MB (open) |
| [1282](bug-1282-early-outage.md) | An outage early in a round of 31 to 60 s left clients out |
| [1283](bug-1283-dripped-files.md) | Dripped federation files piled up in a mirror |
| [1284](bug-1284-named-servers-that-move.md) | A reader did not follow the moves of servers that it named |
| [1340](bug-1340-failed-write-too-late.md) | In long rounds, one failed write made a post too late to cancel |
| [1341](bug-1341-visit-ends-search.md) | A visit's end cut short the search for a withheld text |
| [1342](bug-1342-desk-lacks-texts.md) | The desk did not say that it lacked texts |
| [1343](bug-1343-door-clock-ahead.md) | A clock that jumped ahead and returned gave the door's day a second limit |
| [1344](bug-1344-endless-moves.md) | A liar that kept announcing new URLs grew a reader's log and memory |
| [1345](bug-1345-long-search.md) | The desk refused the forms of a long search with status 431 |
| [1346](bug-1346-flip-costs-last-copy.md) | One flipped bit elsewhere in a round cost the last copy of a text |
| [1347](bug-1347-list-not-hidden.md) | With no connection, an untouched page showed waiting posts for good |
| [1348](bug-1348-click-moves-cancel.md) | A click on Cancel was lost when the list moved under it |
| [1226](bug-1226-visitor-away-after-wrong-clocks.md) | After the servers' clocks were put right, visitors stayed away until the false date |
| [1248](bug-1248-init-cut-short.md) | `init` could not be repeated after a kill, and two at once spoiled each other |
| [1285](bug-1285-busy-past-the-deadline.md) | A stall of one second left clients out of a published round |
| [1370](bug-1370-full-seats.md) | Members who fill the seats abort every round (open) |
| [1371](bug-1371-slow-link.md) | A very slow link beside two liars stops the bulletin (open) |
| [1372](bug-1372-stuck-round.md) | False hashes and a lost key leave a round stuck (open) |
| [1373](bug-1373-lost-roots.md) | Five lost disks abort up to four rounds (open) |
| [1374](bug-1374-repeated-shares.md) | Two liars who ask for shares in turn keep a server busy |
| [1375](bug-1375-unrecovered-post.md) | A round that cannot be read in full is published (open) |
| [1376](bug-1376-first-key.md) | An era's first two long rounds share their sealing keys (open) |
| [1377](bug-1377-forgotten-round-cut.md) | Withholding cut off a damaged newest round |
| [1390](bug-1390-climbing-back.md) | A client shook hands twice with servers that had hung up on it |
| [1300](bug-1300-seated-410.md) | A server with a seat answered 410 Gone |
| [1301](bug-1301-fronts-after-a-move.md) | Fronts kept dialling a moved server's old address |
| [1302](bug-1302-front-without-a-file.md) | A failed `front add` left a front listed, with no file |
| [1303](bug-1303-withhold-miscounted.md) | `withhold` said that under five servers had an old round |
| [1304](bug-1304-retired-front.md) | A retired server's front holds callers for 15 s (open) |
| [1320](bug-1320-few-contributions.md) | A full round was called too few, and that used up the rule on fallen crowds |
| [1321](bug-1321-held-up-by-an-era.md) | Members who waited through a change of era counted as held up |
| [1322](bug-1322-two-stalls.md) | Two short stalls in one round left clients out of it |
| [1305](bug-1305-foreign-list-unseen.md) | `status` said that all was well beside another federation's list |
| [1306](bug-1306-record-of-a-damaged-round.md) | A server erased the record of a round that its archive could not read |
| [1307](bug-1307-stale-init-lock.md) | A stale `init.lock` let `init` replace the settings of a home in use |
