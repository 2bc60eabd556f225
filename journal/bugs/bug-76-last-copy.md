# Rebuilding by the guide lost a text that two servers had never withheld

## How it showed

A tester of the operator's tools found it. Five operators withheld a post, and servers A and B kept it. A was rebuilt while B was down for 75 s.
B came back, and all seven said `serving` and "All is well". B was then rebuilt too, and the text was gone for good.

## Cause

A asked for the text less and less often, up to once an hour, even when B had not answered at all. And the advice in `status` ignored that A still wanted a text.

## Fix

A server that gave no answer is asked again within five seconds. Only an answer without the text lengthens the wait.
While a peer seems to have a text that this server wants, `status` says not to rebuild that peer. The guide says to wait for that.

The state stays `serving`. Otherwise a liar could keep a server out of that state for good, by claiming to have a text.

## Cost

One small request every few seconds, for each wanted round and silent peer.

## Test

`TestAServerThatWasAwayIsSoonAskedForATextAgain`, and a case of `TestAdvice`.
