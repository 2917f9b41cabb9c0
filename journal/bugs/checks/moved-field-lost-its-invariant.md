# A moved field lost its invariant

An inherited invariant ends when its path does, and the comparison objected only if the path still existed. So renaming `header.held` removed the check that it equals the sum of the holds, and every tool passed.

Now every invariant of the old module needs a successor, under the same path or the one to which a plain `old.x` moves the field. Otherwise the author must accept `invariant.PATH-gone`.
That includes a dropped or recomputed field, since `dropped` also lists fields that live on in another form. The text is not rewritten automatically, because it is part of the module, and may name other fields that changed.
