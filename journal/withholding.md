# Withholding a post

**An operator can erase one post from its own server, and the round still verifies.** A notice with the post's hash takes its place. Nothing here was measured for speed.

## The problem

An operator who was ordered to stop serving a post could only switch the server off. The archive was append-only, a rebuilt archive fetched the post again, and rounds were served as cacheable for a year.
The leaf already depended on each text only through its hash, so no signature had to change.

## What a notice lets a liar do

Before, a verified round had all its texts, so a server could take one from anybody. Now a liar can send a true round with false notices.

| Attack | Answer | Test |
| --- | --- | --- |
| Two liars collect three honest signatures, and send everyone the round less a post. Each honest server publishes that, stops its own work and erases its seeds. The text is gone for good, and its author believes that it is out. | A copy with notices is ignored until five servers have reported the round. | `TestALiarsNoticeNeitherDestroysATextNorStalls` |
| A liar answers first while a server catches up, and fills its archive with notices. | Such a copy waits a second for a complete one. Whatever is still lacking is asked for, of each peer separately, without end. | the same, and `TestWithholding` |
| A liar puts its own words, or the unlawful text, in the reason. | Nobody keeps another's reason. | `TestCatchingUpKeepsOnlyItsOwnNotices` |
| A liar sends a reader a notice before any honest server has the round. | A reader that is waiting needs three copies. | `TestTwoNoticesDoNotEndAWait` |
| An entry sends a client a notice, to delay it. | The client settles the round at once, and looks for the text afterwards. | `TestANoticeDelaysNothingAndTheTextIsFound` |

The first answer has a price. An honest server that withheld a round at once could leave a slow peer with no copy that it accepts. So `withhold` refuses until five have the round, unless the server is stopped.

We did not let the client wait for a complete copy. When it has a record decides whether a post may go again in the next round, and an entry must not be able to choose that.

## Erasing

A notice can be longer than its post, and a found text longer than its notice. We considered three ways, and built only the last.

| Way | Why not, or why |
| --- | --- |
| Rewrite the whole file of rounds | Up to 200 GB for each year, and as much free space, for one post. |
| Append the new round, and change its line in the index | That line can be torn by a crash, in the middle of the index. It would need a journal. |
| Give the round a file of its own, and then overwrite its old place | Renaming a file is already safe against a crash. Before the rename the old round stands, and after it the new. |

A crash between the two steps leaves the text in a place that is no longer read. The list is written first and is applied at every start, which finishes the job.

## The list

It is a file in the home folder, which the server looks at each second. A request to the private port would have needed a signature, since that port has no password, and a mirror has neither port nor key.
With a file, a server and a mirror behave alike, running or stopped. The command reads the archive's files to see that the text has gone, and does not take the server's word.

## What is left

- Opening an archive reads every round that has a file of its own. Liars can add one a second at most, and only while honest peers are slower than that.
- A mirror's reader takes the first copy and asks the rest. A mirror of one server can do no better than that server.
- No drill has a liar that sends notices. The tests above play those attacks one at a time.
