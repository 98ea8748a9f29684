# A cluster file belongs to one creation

Supersedes the fixes in `../bugs/recovery/first-answer-chooses-creation.md`, `../bugs/recovery/creator-follows-earlier-creation.md`,
`../bugs/recovery/disk-replacements-revive-old-creation.md` and `../bugs/recovery/small-leftovers-outvote-current-creation.md`.

## Problem

One cluster file could serve several `create` or `restore` commands, so clients and empty disks had to choose among creations. They took the one
that most listed addresses had. Four fixes later, two simulator scenarios still failed: an empty disk joined an obsolete creation, and a leftover
machine with most addresses blocked a disk replacement. No count shows which creation is the later one.

## Options

| Option | Result |
|-|-|
| Count addresses | The two failures above |
| Count machines | Joined an obsolete creation in other layouts |
| Compare creation times | Not built: one wrong clock silently picks the obsolete one |
| Let `init` draw the id | Not built: it is the cluster id again, and a second `create` would reuse it |
| Write the id into the cluster file | Not built: `create` cannot reach the copies, and nodes would race to rewrite a file that holds the key and the user's edits |
| Record the id beside the file, first writer wins | Chosen. Both scenarios pass. |

## Details

- **When to record.** A node records once its table is durable, and `create` once the controller is. A record written before the first table
  is sent would refuse the repeat of a `create` that died at that moment, if a node had restarted: the id covers the incarnations.
- **Empty nodes name their record in the handshake.** So `create` is refused even from a copy of the file that has no record.
- **The record's name has the cluster id.** A new `init` at the same path needs no cleanup, and an edited copy in the same directory shares the record.
- **Clients do not record.** One that had reached only obsolete nodes would make its mistake permanent.
- **A record is read once, when the file is loaded,** and a node writes it on a thread of its own, because shared storage can hang.

## Wrong guess

The plan was to delete all asking. But a client's machine usually has a copy from before `create`, and a process that dials one address never sees a second
answer. So a process without a record still asks up to 16 addresses. It needs agreement and not a majority, and so waits 1 s if any one of them is
silent, where the majority waited only if half were. A process with a record asks nobody.
