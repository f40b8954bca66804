# W201: a genuine receipt was called invalid

> **Current.**

**How it showed.** The verifier took only the file, or bare base64. With a byte order mark, quotes, the header's name or an editor's final newline, a receipt was INVALID. In a dispute that reads as forgery.

**The fix.** Every evidence file begins with the same 21 bytes, so its base64 begins with the same 28 characters. Package `pasted` finds those in any text, and decodes across line breaks and quoting.
Words that follow look like base64 too, so the format itself says where the evidence ends. What cannot be read gets no verdict, with the line and the cause. So does a binary file that was converted as text.

**What we rejected.** A parser for each wrapping: headers, JSON, mail. The list would never have been complete.

**Tests.** `TestEvidenceIsFoundHoweverItWasKept`, `TestWhatCannotBeReadIsRefusedWithItsCause`, `TestVerdicts`.
