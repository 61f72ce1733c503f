# The API gave times back as they were typed

**Found by** a model-run trial of public field reports. `+0100` came back in a field of the type `date-time`.

**Cause.** The plan keeps a channel's keys as text.

**Fix.** Answers spell them in RFC 3339. An export does not, and nor does the plan: applying a file and repeating a `PUT` compare text, and would take the new spelling for an edit.

**Cost.** Each answer is walked once more.

**Test.** `TestTimesComeBackInRFC3339`
