<project xmlns="http://maven.apache.org/POM/4.0.0"><modelVersion>4.0.0</modelVersion><groupId>dev.currant</groupId><artifactId>transport-benchmark</artifactId><version>1</version>
<dependencies>
<dependency><groupId>io.aeron</groupId><artifactId>aeron-all</artifactId><version>1.51.0</version></dependency>
<dependency><groupId>io.netty</groupId><artifactId>netty-codec-native-quic</artifactId><version>4.2.21.Final</version><classifier>linux-x86_64</classifier></dependency>
<dependency><groupId>io.netty</groupId><artifactId>netty-pkitesting</artifactId><version>4.2.21.Final</version></dependency>
</dependencies></project>
