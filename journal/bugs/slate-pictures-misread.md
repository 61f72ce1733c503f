# Slate pictures aired blank or on their side, and ordinary ones were refused

**Found by** a model tester, with files as phones and editors save them: a tiled TIFF, a PNG and a WebP with an orientation, a JPEG with a gain map, a PNG with a trailer, and an animated WebP.

**Cause.** ffmpeg guessed each format, read on past the first picture, turned only JPEGs, and exited with 0 after some errors.

**Fix.** Go's image libraries decode the file, and its EXIF orientation is applied in every format. ffmpeg reads only the valid kinds that those lack, such as a TIFF in CMYK, and any error that it logs refuses the file.

**Cost.** One more module, `golang.org/x/image`.

**Tests.** `TestAPictureIsTurnedAsItSaysWhateverFollowsIt`, `TestAJPEGWithASecondPictureGivesItsFirstUpright`, `TestALossyWebPKeepsItsColoursStillOrAnimated`
