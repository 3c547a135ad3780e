# Users' text is escaped where it is shown

**Problem.** A right-to-left override in an attribute reordered the console's text. The command line escaped table cells, which include the signing screen, but not errors, warnings or sentences.

| Option | Result |
|---|---|
| Refuse such characters at issuance | Stored warrants have them already, and a dishonest ledger chooses its own. |
| `unicode-bidi: isolate` in the style sheet | It contains an override, but the attribute still reads backwards, and sentences mix users' text with ours. |
| Escape in the one function that creates elements, and in the writer of the terminal's text | Chosen. No new message can forget it. JSON and downloads keep the original. |

Ordinary Hebrew or Arabic letters also move a number that follows them, such as the quantity after a kind on the signing screen. The console isolates each such phrase, and a table cell ends with a left-to-right mark.
