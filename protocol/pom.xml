<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.currant</groupId>
    <artifactId>currant</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>currant-protocol</artifactId>
  <description>Names and encodings that clients and servers share.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
