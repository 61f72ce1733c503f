<?xml version="1.0"?>
<!-- The DASH schema imports XLink's by URL. This keeps validation offline. -->
<catalog xmlns="urn:oasis:names:tc:entity:xmlns:xml:catalog">
  <uri name="http://www.w3.org/XML/2008/06/xlink.xsd" uri="xlink.xsd"/>
</catalog>
