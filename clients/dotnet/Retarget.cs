using System;
using Mono.Cecil;

// Makes an assembly of Mono's compiler refer to .NET Standard 2.1, which .NET, Mono and Unity all
// implement. Debian has no reference assembly to compile against, and the mscorlib of .NET lacks
// IAsyncEnumerable. Usage: Retarget.exe INPUT OUTPUT
internal static class Retarget
{
    private static void Main(string[] arguments)
    {
        AssemblyDefinition assembly = AssemblyDefinition.ReadAssembly(arguments[0]);
        foreach (AssemblyNameReference reference in assembly.MainModule.AssemblyReferences)
        {
            reference.Name = "netstandard";
            reference.Version = new Version(2, 1, 0, 0);
            reference.PublicKeyToken = new byte[] { 0xcc, 0x7b, 0x13, 0xff, 0xcd, 0x2d, 0xdd, 0x51 };
        }
        assembly.Write(arguments[1]);
    }
}
