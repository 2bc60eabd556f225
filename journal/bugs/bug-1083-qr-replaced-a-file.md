# `invite --qr` replaced a picture

A model that wrote none of the code found it.

**Cause.** A picture is named after its serial, and was written without a look.

**Fix.** The command stops, and asks for an empty folder.

**Cost.** The serials of that run count as used, as after any failure to print.

**Test.** `TestAQRCodeReplacesNoFile`.
