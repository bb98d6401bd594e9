# `file:./backups` meant `/backups`

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** The archive was made under the root directory.

**Cause.** The parser of URLs roots the path.

**Fix.** A URL is refused if it is relative, or has a part that nothing would use.

**Test and cost.** `a_url_is_refused_if_any_part_of_it_would_be_ignored_or_misread`.
