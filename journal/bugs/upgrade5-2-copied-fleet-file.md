# upgrade5-2: a copied fleet file replaced the classes of an added site

- **Found by:** a model tester of upgrades.
- **Symptom:** the first release added a site whose robots have a decoder. After the upgrade step that copies the fleet file to `classes.yaml`, a robot that was enrolled there had none, and confirmed unusable messages.
- **Cause:** a site without `classes.SITE.yaml` got the fleet's classes, but the first release never wrote that file.
- **Fix:** if `classes.yaml` is such a copy, each class is compared with the site's first nodes. Other formats, content types or decoders refuse the enrollment, unless the copy lists that site and all sites agree, which is an edit.
- **Cost:** with such a copy, an enrollment reads the site's first node directories. A site whose first nodes have left the fleet directory cannot be compared, and has an upgrade step.
- **Test:** `TestCopiedFleetFileDoesNotReplaceTheClassesOfAnAddedSite`.
