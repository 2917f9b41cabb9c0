# Fewer things to learn, and saying why

A trial of 0.8.0 counted 101 commands, and founded four operators with 15 `openssl` commands and 5 edited files. Everything that 0.8.0 documents had to keep working, so nothing could be removed.

## The help

One table in `cli/src/help.rs` says what is listed, and under which reader. Hiding by an attribute on each command would have scattered that, and the parser has no headings for commands. A test names the 16 commands that are left out, so a new one cannot vanish unnoticed.
Four commands that only ask a node showed all its settings, of which one or two had an effect.

Moving the motions that are no upgrades to a new `motion` command was turned down: both spellings would have to stay.

## Certificates

| Option | Verdict |
|---|---|
| Each card carries its operator's own authority, and nodes trust them all | No key travels. But any one operator could then pose as every node to a client, which undoes the client's rule that over a third must agree |
| `ceremony join` takes up a folder `keys/tls` by itself | After a lost disk, an old backup would readmit withdrawn certificates unasked |
| One authority as before, `keys certify` to issue, and `--tls` to install | Chosen |

A node's TLS key is still made by whoever keeps the authority. Parsing a foreign authority's certificate would have added a dozen crates, so `keys certify` issues only from its own.

## Words

| Word | Keeps | The other meaning is now |
|---|---|---|
| Hold | Reserved money | Operators *suspend* calls |
| Witness | The keeper of a mark | `agreeing` nodes in Python, and `--ask` in `may-stop` |
| Archive | The blocks in a folder or a bucket | A follower that is `for_audits` |

The API's fields, `--drop holds`, the alert's name and three refusals that blocks store keep the old words. So do the names in the code.

## A slow witness

A validator times its last 16 writes to a remote witness. The mean without the slowest counts, so that one outage does not raise the notice, and a stuttering witness does. The median would miss that one, since several writes pass in each moment that it runs.
A validator with a sound witness cannot see the others'. It used to blame the members. It now does so only while blocks come on time.

## A call that would be refused

A warning on every call during a provisional upgrade would be wrong for most. So the drafter has a node run the call on the next block's state, and throw the result away. That also finds a misspelt call. It rests on one node's word and on a state that may change, so it warns and does not refuse.
